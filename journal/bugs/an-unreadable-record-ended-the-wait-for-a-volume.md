# An unreadable record ended the wait for a volume

2027-01-09

**How it showed.** An independent tester of the core made the records of three waiting replicas unreadable for 4 s. They took the bare mount points for wiped disks, and served the empty state.

**Cause.** The error was dropped, so the record counted as none.

**Fix.** The copy in the data directory stands in for it. A replica that cannot read the record, and lacks its mark or its log, waits.

**Test.** `TestARecordThatCannotBeReadIsNotTakenForNone`.

**Cost.** A wiped replica whose record can be neither read nor written needs an operator.
