# A candidate that joined just as an epoch opened was named too soon

2027-01-10

**How it showed.** As an expected failure. clientv3's `Leader` and `Observe` named a candidate whose Campaign still waited for a forgotten leader. A reviewer proposed the fix.
The new test showed that the Lock and Election services put their keys too soon as well.

**Cause.** A call asked whether there was a grace to wait out, and then put its key. An epoch could open between the two. An observer that watches an empty queue takes the first put for the leader's.

**Fix.** A comparison can name an epoch, and holds in no other. The transaction that joins a queue names the epoch in which no grace was found. If it fails for that, the call waits and joins again.
The state machine decides, so it does not matter how long a gateway or a leader held the write. A client that polls is promised a place, and still joins at once.

**Options.** A new target of comparison would change the replay of old logs, in which an unknown target counts as equal.
A number in the transaction itself was built first. It passed every test of locks, but a replica's port takes only messages there, and would have refused each lock that came by a gateway.

**Test.** `TestACandidateThatJoinsJustAsAnEpochOpensPutsNoKeyDuringTheGrace` in `internal/frontend/etcdapi`, and `TestAWriteThatNamesItsEpochAppliesInNoOther` in `internal/frontend/remote`.

**Cost.** Up to ten bytes in each such transaction. No earlier log has the field.
