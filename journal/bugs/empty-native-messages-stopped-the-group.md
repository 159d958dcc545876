# Empty or rejected messages on the native stream stopped the group

2027-01-06

**How it showed.** An independent tester of [the fix for idle watch requests](idle-watch-requests-stopped-the-group.md) kept sending empty messages on 2,400
native streams, with a limited certificate. On four cores of one machine another client had 2 writes answered in 15 s, with a gap of 9.8 s, and there was no leader.
Calls with a wrong checksum, on 6,000 streams, made gaps of 1.3 s.

**Cause.** Neither waits for anything. Each stream's reader used whole time slices, and the consensus node waited behind all of them.

**Fix.** The reader yields the processor after an empty message, and after each call that was answered without the group: rejected, denied or refused.
It does not sleep or wait for the group, since honest clients are refused too, and need to hear of it at once. On four cores of one busy machine, shared with the flood,
the first case now has 126 writes in 15 s. It kept its leader in one run, and had two elections in an independent tester's. Its longest gap is 1.4 s while the streams open, and 0.3 s afterwards. The second has gaps of 0.6 s; in one run of two the leader changed.

**Test.** `TestFloodThatAsksNothingOfTheGroupGivesWay`.

**Other streams.** The native watch and the observation of an election take one request each, and a restore's steps are calls on this stream.
Every renewal on etcd's keep-alive stream goes to the group, 256 at a time at most, and a refusal ends the stream. So 2,400 such streams are a flood of real requests: writes went on,
but with gaps of 1.3 to 1.9 s and a change of leader. Yielding after each renewal made no difference, and was left out.

**Cost.** None was measured. The flood still takes its share of the processor.

**Still open.** The flood of renewals: `TestKnownBugAFloodOfRenewalsSlowsHonestWrites`.
