# Both copies of a tree's node lay in one file

2027-01-08

**How it showed.** By reading the save after savepoints had been added. No release had the fault.

**Cause.** A save writes each node twice, with half of its chunks between them, so that a lone survivor can lose any one file and keep most of its state. Savepoints write those chunks
beforehand. The two copies then lay side by side, and one lost file took the root.

**Fix.** Second copies have an active file of their own. In `BenchmarkWear` that costs nothing: 4.47 bytes for a changed byte, from 4.48. Putting them among the patches instead cost 4.65.

**Test.** `TestALoneSurvivorWithSavepointsKeepsItsTreeWithoutAnyOneFile`.
