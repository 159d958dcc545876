# The guide had a survivor's log deleted

2027-01-06

**How it showed.** An independent tester of the operator's tools wiped two of three replicas, while the third's files had the wrong owner, and then followed the guide to export the lost writes. Of 60,000 keys, 30,927 came back.

**Cause.** The guide said to delete the replica's data, and to move back only the checkpoints. That deleted the last copy of the writes since the checkpoint.

**Fix.** It says to copy the log back too, and to delete nothing before the export. That brought back all 60,000 on real processes.

**Test.** `TestFilesThatArePutBackWithoutTheirMarkAreSetAside` in `internal/lab/sim` follows the new steps. The program did not change.
