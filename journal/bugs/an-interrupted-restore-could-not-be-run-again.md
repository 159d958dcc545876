# An interrupted restore could not be run again

2027-01-09

**How it showed.** An independent tester of the operator's tools interrupted a restore into a new group. For 20 s, the command that it advised was refused, since one lease would be deleted.

**Cause.** The group's status counted the restore's own lease.

**Fix.** The status counts only clients' leases, as the state machine's own check did.

**Test.** `TestAnInterruptedRestoreLeavesAGroupEmpty` in `internal/cli`.

**Cost.** None.
