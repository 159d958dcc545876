# A stock waiter won by a key that came back

2027-01-09

**How it showed.** A tester had A hold a lock while W and C waited, both with `etcdctl lock`, and copied the disks. W was paused until its lease ended, A unlocked, and C won.
A blackout brought the old disks. When W woke and A left, W won beside C, with the lower token.

**Cause.** A waiter of clientv3's wins when its read finds no older key. That read let a stale key through if it had a note, with no grace and no new token, so that a harmless blackout would not fail it.
The Go client had the same hole: its waiter gave a stale key up only if the key ahead asked for way.
Beside that, a roll call held up no transaction that might be a registration. So an election put its key during the grace, and clientv3's Observe took that for the leader's.

**Fix.** [No call wins by a stale key](../clients/no-call-wins-by-a-stale-key.md). Every transaction that would put a key into a queue waits out the grace.
During the grace, observers are told of a stale key only if the epoch opened with it at the head, and it has not been refused.

**Test.** `TestAWaiterWhoseKeyALossBroughtBackDoesNotWinBesideTheHolder`, the client's `TestAWaiterGoesToTheBackOnlyAfterALoss`, and `TestACandidatePutsNoKeyDuringTheGrace`. The mutants `lk1` and `lk2` each break one part of the rule.

**Cost.** After any blackout, stock waiters must call again, and a holder that calls again loses its lock. A new registration of the recipes' form waits one TTL.
