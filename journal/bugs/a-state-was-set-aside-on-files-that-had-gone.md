# A state was set aside on files that had gone

2027-01-09

**How it showed.** A change of timing made `TestAWriteThatALateReplicaHasOnlyInMemoryIsSetAside` fail: the history that came from memory was incomplete. The last release did the same in 1 of 120 seeds.

**Cause.** The checkpoint files had just been deleted, and the store finds that a few files at a tick. It saved the state on chunks of files that it had not looked at yet, and the state was then unloaded.

**Fix.** The store looks at every file before a state counts as set aside (`replica/laststate.go`).

**Test.** That story. Its two variants that lose the checkpoints now pass on 150 seeds each.
