# The Debian package under a real systemd

Until now the units had only passed `systemd-analyze verify`, and `DebianPackageIT` installs the package below a directory, where no unit runs.

## Method

Debian 12 from `mmdebstrap --variant=minbase` with systemd and BIRD 2, booted by `systemd-nspawn --private-network`. It had no JDK. A model installed the package, and followed the operator guide's
sections on a replica, a relay and a node. The machine had 32 cores and 125 GiB, and a load of 110.

## What worked

- All three units start, restart and stop under their sandboxes. `systemd-analyze security` rates them 3.2 to 3.3.
- BIRD reached the node on port 179 with a TCP-MD5 password, so the unit's capability suffices. `systemctl reload` kept that session.
- A restarted replica recovered alone, from its marker in `RuntimeDirectory`.

## What did not

| Finding | Cause | Fix |
|---|---|---|
| The start cache was never written: `DynamicDumpSharedSpaces is unsupported when base CDS archive is not loaded` | The package dumped only the class archive for compressed pointers. With 55% of 125 GiB the JVM uses none, so any machine above about 58 GiB was affected | It dumps both |
| After `hopproof move` as root, the node exited with `permission denied: host.pem`, and stayed down | The command replaces files, which then belong to root. The manual said to use the node's user, but every other step of the guide runs as root | Such commands refuse root if another user owns the daemon's key |
| The package had no script for its removal, which would have left the daemons running without their files; seen by reading | | `prerm` stops and disables them. A purge keeps the keys |
| `lintian` found no copyright file and no changelog. Neither package named the libraries' licenses | | Both are there, and the build lists the licenses from the libraries' POMs |

The archive also held BoringSSL for macOS and Windows, 3.5 MB that no supported system loads.

## Options for commands that root runs

- **Keep the replaced file's owner,** as editors do. New files, such as those of a restore, would still belong to root. And a file that another user had planted at `--output` would hand that user a secret.
- **Change the owner of the directory's files afterwards.** Root would then follow names in a directory that a less privileged user controls.
- **Refuse,** as PostgreSQL does for its data directory. Chosen. `backup` and `policy show-stored` still run as root, so a cron job keeps working. The daemons have no such check, since containers often run them as root on another user's volume.

`lintian` still objects to `/opt`, the unstripped runtime, the missing manual page and a maintainer without an address. No test boots systemd.
