# Two replicas waited for each other's status

2027-01-10

**How it showed.** The gate's seed 22128788991173, of nine replicas with forged messages, did not converge. One replica never heard the leader again, and stayed `electing` while it passed its clients' calls to peers. No answer was wrong. It has not been shown on real processes.

**Cause.** Forged beats made each of the two take the other for a new process. Such a peer's echoes count only once a status has shown its clocks. Each had also last had a late echo from the other, and a late peer is sent no status. So neither sent one, for ever. Both rules are older than `b4ced4d7`.

**Fix.** A peer whose status is awaited is sent one, even if it is late. On a link that is really late, that costs a status now and then after a restart.

**Test.** `TestTwoReplicasThatEachAwaitTheOthersStatusHearEachOtherAgain` fails on all three of its seeds without the fix. The gate's seed passes with it.
