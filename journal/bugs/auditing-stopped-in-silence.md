# Auditing stopped in silence

2027-01-10

**How it showed.** A review of the known limits noted that a group which loses all its data also loses the setting of its trails. The new epoch pages, but nothing said that writes were no longer recorded.

**Cause.** The setting is in the state, and no metric showed it.

**Fix.** `keelhaul_audited`, and the alert `KeelhaulAuditingStopped`. A recording rule remembers the last epoch that was audited, and forgets it if auditing is turned off within that epoch. So the alert lasts until a trail is enabled, and `audit disable` never raises it.

We did not have the replicas keep the prefixes beside their keys and enable them again. Those copies would need an order among them, and a replica's own word would write to the log.

**Test.** A case in `deploy/alerts_test.yml`.

**Cost.** None in the replica. The writes until the operator acts still have no record.
