# A change of epoch vouched for a write that an earlier epoch had lost

2027-01-09

**How it showed.** An independent tester of the clients saved a write's stamp, and undid the write by a restore while the controller was off. After the next blackout, `may_have_lost` said no.

**Cause.** A change has only the records since the client's last stamp, and judged older stamps by those.

**Fix.** All three clients say that a write from before the change's first epoch may be lost.

**Test.** `TestAChangeVouchesForNoEpochBeforeItsRecords` and `TestALaterEpochDoesNotCallALostWriteKept`.

**Cost.** A write that outlived one epoch is doubted at the next. Go's `Since` gives the exact answer.
