# A mirror forgot who had won a lock

2027-01-10

**How it showed.** A tester of [the new locks](../clients/decide-locks-in-the-state-machine.md) let a standby take a lock over, and restored the mirror. The holder kept its lock, but was never named as the leader. That change had caused it.

**Cause.** A win changes only a note, which takes no revision, and a mirror's cut has only the keys that have changed. So the key came back as a waiter's, and a stale waiter is never named.

**Fix.** A restore notes the first place of each queue as one that may have won. It is named until it is refused. Those behind it stay unnamed.

**Test.** `TestAHolderThatOnceWaitedIsNamedAfterARestoreThatLacksItsWin`.

**Cost.** A restored key that was first and had not yet won is named until its client calls. To write the key at each win would be exact, but would show stock observers an event that etcd has not.
