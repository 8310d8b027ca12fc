# A hung write of `admission.json` stopped a host's trees and changes

**Found by** a model that held each `fsync` of a standby, and rotated the keys at the other host. The standby stayed at its epoch and took no change, but reported `ready`.

**Cause.** `FileUpdater` wrote on the executor that builds trees and plans writes, and held its monitor. Each sync queued another update, which took one more thread.

**Fix.** An update has a thread of its own, and at most one runs. The first readiness and a stop wait for it for at most 10 s. An update that has failed or taken longer is a warning in the status.

**Cost.** A host with such a disk becomes ready while its files still have replaced keys.

**Test.** `HungKeyFileTest` replaces the file with a FIFO.
