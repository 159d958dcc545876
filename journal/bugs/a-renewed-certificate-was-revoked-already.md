# A renewed certificate was revoked already

2027-01-06

**How it showed.** A review of the commands revoked a client from a spare copy of the group's directory, and renewed it from the first. The command
succeeded, and the group refused the new certificate.

**Cause.** `cert issue` and `cert renew` went by the list in their own directory.

**Fix.** They first ask the replicas for the group's list, and say so if none answers.

**Test.** `TestRenewalFollowsARevocationFromAnotherCopy`, in `test/security`.

**Cost.** Where packets to all replicas are dropped, each of those commands takes 2 s longer.
