# A flood that had been admitted shut other clients out

2027-01-10

**How it showed.** In `TestMemoryUnderAttack`, an honest client's put failed with "too many calls in flight" beside a flood of large reads. The rule for overload had not been released.

**Cause.** A client's own calls counted a quarter more than others', which was to stop a flood at four fifths of the room. But the room shrinks as an overload begins, and with a call's age.
The flood's calls were then far more than the whole room, and every other client was refused for good until they had been served.

**Fix.** A call is judged as if no other client had more waiting than its own: the queue counts as at most the number of clients, times one more than its client's calls. Beside one flood, a client with none waiting sees a queue of one.
In a crowd of equals nothing changes.

**Test.** `TestAFloodThatWasAdmittedBeforeAnOverloadLeavesRoomForOthers`, `TestOnlyThoseWhoHoldLessThanTheirSharePassAFullQueue`, and the mutant `ov6`.
