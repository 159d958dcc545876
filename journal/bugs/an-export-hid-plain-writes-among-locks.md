# An export hid plain writes among those of locks

2027-01-10

**How it showed.** A tester of [the new locks](../clients/decide-locks-in-the-state-machine.md) saw `export --requests` print the deletion of `setpoints/7` as a lock's release, and a service's registration as a step of a lock. A script that replays puts and deletions would skip both.
The same tester saw a Campaign that moved its key with a new value put that key twice in one revision.

**Cause.** Any key that ends in a number may be a mutex's, so its deletion is sent as a release. The move kept the old value, and a second put replaced it.

**Fix.** The export prints both as the put or the deletion that they made, and leaves out those that made none. The move carries the value.

**Test.** `TestAnExportShowsALocksWritesAsPlainOnes`, `TestACampaignMovesItsKeyWithItsNewValueInOnePut`.

**What is left.** The export does not show a stale key's move, or a new value that a repeated Campaign gave its key.
