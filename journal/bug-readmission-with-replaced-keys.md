# An admission with replaced keys deleted the record

A model found it in 0.5.0. After `rotate keys`, the removal of a standby and a revocation, the federation operator admitted the member's original `admission.json`. The log deleted the record, and the removed host wrote its old one.

**Cause.** An admission with other keys than the last deletes the register, and the directory keeps no earlier key.

**Invariant.** A removed key returns only by an explicit decision.

**Fix.** For a revoked network, `federation admit` reads the history (`KeyHistory`), refuses keys that a rotation or an admission has replaced, and warns that new keys delete the record.
The replicas' rule stays, or old logs would replay differently. A refusal alone would have removed the only remedy for `keys_lost`, which admits replaced keys, so that takes `--allow-replaced-keys`.

**Cost.** A readmission downloads the log's history. A first admission does not.

**Tests.** `ReadmissionTest`.
