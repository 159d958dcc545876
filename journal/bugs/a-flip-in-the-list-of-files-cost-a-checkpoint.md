# A flip in the list of files cost a checkpoint

2027-01-09

**How it showed.** The simulator flipped single fields in the checkpointer of a group of one. In one seed of about 80 the checkpoint was damaged soon after a flip in the store's list of files, and a reset followed.

**Cause.** Nothing checked that the list was complete. The cleaner does not see the patches in a file that has dropped out, and so may delete what they rest on.

**Fix.** The store keeps the sum of its files' numbers, and checks it before each step. If that fails, it is opened again.

[Other lists](a-flip-in-its-list-of-checkpoints-costs-a-group-of-one-its-keys.md) had the same fault.

**Test.** `TestAFileThatDropsOutOfTheListStopsTheStore`.
