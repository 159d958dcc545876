# A reset could not use a state that its holder could not save

2027-01-09

**How it showed.** An independent tester of the core shut down r3's file system while it ran, and wiped r1 and r2. All three stayed `resetting`, though r3 had every key in memory.
In the simulator, with a disk that was only full, the group went on from the empty state. So did voters whose standby had the state only in memory.

**Cause.** A state left memory only by a save on its own disk, and only if its holder was the reset's candidate.

**Fix.** A leaderless replica whose disk fails names its state in its status, and so does a standby that has lost its log (`consensus/offer.go`). When a reset is in sight, a peer that has nothing as good
fetches that as a checkpoint. The holder's state machine answers from memory, without the checkpoint store. The epoch vouches for the state only if a seal covers it.

**Test.** `TestAResetFetchesAStateThatItsHolderCannotSave` and `TestWipedVotersGoOnFromAStandbysMemory`. The tester's case served the key after 2 s.

**Cost.** A status has one byte more, and a request for blobs names the place of each node. Both are part of wire format 6.
