# A removed replica set nothing aside

2027-01-09

**How it showed.** An independent tester of the operator's tools wiped r1 and r2, declared r3 dead, and replaced it. r3 then came back with the last copy of a confirmed write.
`export` found nothing, and its status said to delete its files.

**Cause.** A replica set its history aside only on joining the new epoch, which a removed one never does.

**Fix.** A replica that learns of its removal makes a history of its log, unless that is of the epoch in which the manifest was proposed. Its status then says to export first.

**Test.** `TestARemovedReplicaThatReturnsCanExportItsLastCopy`.
