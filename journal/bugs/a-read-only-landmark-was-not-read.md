# A read-only landmark was not read

2027-01-09

**How it showed.** A tester wiped three real replicas, made `keys/rN.kept` read-only, and set the clocks back by an hour. The stamp fell, though every landmark was whole.

**Cause.** The file was opened for writing too, and one that could not be opened counted as none.

**Fix.** It is read as an export reads, with no right to write.

**Test.** `TestALandmarkIsReadFromAReadOnlyFileSystem` in `internal/server`.
