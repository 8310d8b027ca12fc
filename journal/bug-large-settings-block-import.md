# Exemptions past 1 MiB left an upgraded node starting

A model found it in 0.5.0, with 1,400 exemptions whose comments had 500 CJK characters each.

**Cause.** The first record exceeded its limit, and a host's own write fails without a status.

**Fix.** `RecordSizeLimit` truncates the comments until the record fits, and warns. Every rule stays, and the archived `settings.json` has the full text. A record that does not fit without comments gives `no_record`, with the cause.

**Tests.** `ImportOrderTest`.
