# A wiped majority served the empty state while the survivors were away

2027-01-09

**How it showed.** An independent tester of the record of requests wiped five of nine replicas while the other four were paused for 30 s.
After 10 s the five opened an epoch on the empty state. The four came back with every key, and set it all aside. The same followed if the
only survivor was in a crash loop, or read its disk for over 130 s. With slow clocks the epoch fell, and after a second wipe the keys came back.

**Cause.** A corrupt majority was grounds enough for a reset, whatever it had to go on from. A timer stood in for the knowledge that the absent were dead.

**Fix.** While a seat is absent or still reading, a reset needs a survivor among those present: a replica with a mark, and all that the mark names.
Otherwise the group is in doubt, and waits for that seat, `go-on` or `give_up_after`. A replica without its mark is no survivor, since a log that has lost
its end looks like a shorter one. Nor is one that has only a new group's first entry. `go-on` says when no survivor is present.

A state that is only in memory counts, if its replica's disk takes writes. The first version of the fix left that condition out, and the others then went on from nothing.
An independent tester's case of a disk that died under its replica led to it.

With a survivor present the reset still waits only 10 s, since the group must serve within 30 s. What an absent replica has beyond that survivor is set aside.

**Test.** `TestMajorityWithNoWholeStateWaitsForTheAbsent` and its neighbours in `internal/lab/sim`. The simulator fails any run in which an epoch opens on nothing, unasked,
while a sound replica holds a write. The mutants `r6` and `r7`, and `go-on-from-nothing` in `spec/`, put the mistake back.
The stories of histories that are set aside used to rely on the loss, and now give an order.

**Cost.** A wiped majority does not serve within 30 s if all the others are dead, unless `give_up_after` is set. The same holds if it has lost only its marks, or only a record of its logs.
