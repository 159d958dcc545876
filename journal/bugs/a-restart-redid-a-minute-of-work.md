# A restart redid a minute of work

2027-01-06

**How it showed.** For 85 s the tester of ordinary faults sent small transactions that each counted 320,000 keys. After a restart of all replicas no
write was confirmed for 52 to 64 s.

**Cause.** Checkpoints were ordered by the bytes and the number of entries in the log, and never by what those cost to apply.

**Fix.** The state machine reports the work since the last checkpoint was ordered, and the leader lets 64 Mi units of it count as a full interval of
log.

**Test.** `TestCostlyEntriesBringOnACheckpoint`.

**Cost.** Under costly writes a checkpoint is written every few seconds.
