# Watches with long keys passed the bound on memory

2027-01-10

**How it showed.** A tester ran only some parts of `TestMemoryUnderAttack`. Straight after unread streams, watches with keys of 1.5 MB took a replica to about 1,090 MiB in six runs of eight, where 647 are allowed.
The program from before gateways reached about 730. Alone, that attack took 375.

**Cause.** A watch begins with a barrier, which the earlier attack had made slow. While it waited, only its message was charged. But it also had the decoded request and a clone of the key,
and since gateways two bounds, which are marked before the barrier.

**Fix.** From before the wait until the watch is added, it is charged what the watch will be, in the room for requests.

**Test.** `TestAWatchIsChargedForItsKeysWhileItWaitsToBegin` fails without the fix.
