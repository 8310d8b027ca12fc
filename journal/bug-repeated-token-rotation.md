# Repeating a failed `tokens rotate` revoked the routers' tokens

Two models found it in 0.5.0. The rotation failed after 20 s and took effect. Its repetition, which the manual calls safe, made a key that nobody had exported the previous one.

**Invariant.** Every change applied twice equals that change applied once.

**Fix.** `AccessChanges.rotateTokenKeyOnce` ends no running overlap. A rotation whose overlap would end within an hour, and half of its length, of the running one is a repetition: it succeeds, draws no key and says so.
Any other needs `--force`. At first `--force` always rotated, and a model noted that its repetition then had the same bug. `--overlap 0` always rotates, since it promises no token.

**Rejected.** Refusing every rotation during an overlap fails the repetition that the manual recommends. Ignoring every one would silently stop a daily rotation. More than one previous key needs a new record and a bundle for each.

**Cost.** A script that rotates more often than its overlap needs `--force`.

**Tests.** `RepeatedChangeTest` applies 18 kinds of change twice, in seeded orders. `HttpStandbyTest.repeatedRotationKeepsBothTokenKeysUnlessItIsForced`.
