# One client's flood of renewals or of native calls slowed the others

2027-01-06

**How it showed.** An independent tester kept 2,400 keep-alive streams full, with a limited certificate. With three replicas and the flood on four cores of one busy machine,
another client had 8 to 19 writes answered in 5 s, where it has 200 undisturbed. There were gaps of up to 1.9 s, and the leader changed. Malformed native calls on 6,000 streams did the same.
So did valid native renewals and puts, which we tried ourselves.

**Cause.** Nothing made such a stream wait, and Go shares the processor among goroutines, not among clients. A refusal ended a keep-alive stream, and its sender opened another.
Besides, the reader of a native stream that had ended went on through all that gRPC had buffered for it.

**Fix.** [Streams are throttled](../../docs/ETCD.md#floods), by `access/throttle.go` `Throttle`. Each has an allowance that is enough for a controller, and beyond that draws on its name's, which
is enough for a proxy of 20,000. A stream that has used up both is not read, so its sender stops too. A reader stops when its stream has ended.

| flood, on the same four cores | honest writes in the second 5 s, before | after | longest gap, after |
| --- | --- | --- | --- |
| renewals, 2,400 streams | 17 | 198 | 0.2 s |
| malformed calls, 6,000 streams | 12 | 141 | 0.3 s |
| native renewals, 2,400 streams | 17 | 184 | 0.7 s, as the streams opened |
| native puts, 2,400 streams | 5 | 176 | the same |

These are single runs. The leader changed in none of those with the fix.

**Test.** `TestFloodOfRenewalsIsThrottled`, `TestFloodOfCallsIsThrottled` and `TestThrottleSparesControllersAndOtherNames`. They go by counts, and replace a test that went by speed.

**Cost.** On one replica, one name gets 20,000 renewals a second through etcd's API, beside two for each stream. With prefixes it gets as many native messages, or up to 80,000 calls if they come together.

**What is left.** A name may still use all of that, and it is more than those four cores can carry: with 200 puts in each message the other client had 19 writes in 5 s, with gaps of 0.6 s
and no election. A lower rate would hold back an honest proxy. Valid native calls with all rights are not throttled.
