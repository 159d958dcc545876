# A restore that died at its end left auditing off

2027-01-10

**How it showed.** A tester of the operator's tools hung up a takeover's terminal while the reserve opened its epoch. The reserve served every key, and audited nothing. A second run was refused, since the group had keys.

**Cause.** The command turned the backup's trails on after the restore. Even a good restore left its first writes unaudited.

**Fix.** It turns them on before the first step, which a waiting reserve now allows to a restore's client. Trails outlive a restore, so they have its epoch and all after it. What fails early is tried again at the end, and reported then.

**Cost.** A restore that fails may leave a backup's trails turned on. To stage them with the keys would avoid that, but the reset would then have to write records that no request has labelled.

**Test.** `TestAReserveAuditsFromItsFirstWrite`.
