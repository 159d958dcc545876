# A corrupt setting sized a sample of a file

2027-01-09

**How it showed.** Seed 6369136133024, with nine replicas, ended the simulator for lack of memory. It scrambled a replica during a cold start.

**Cause.** The search for garbage allocated its window, 2 TB after the scramble, before it compared that with the file's size.

**Fix.** It bounds the window first.

**Test.** `TestACorruptWindowSizesNoAllocation`, and that seed.
