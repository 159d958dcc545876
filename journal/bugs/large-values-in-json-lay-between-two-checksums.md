# Large values in JSON lay between two checksums

2027-01-08

**How it showed.** An independent tester made 1,096 blind injections under a load with values of up to 230 KB. Clients of gRPC got nothing wrong, but watches in JSON got four corrupt events.
The previous release gave six wrong answers in 1,598, all in JSON: four events, a read and a stored value.

**Cause.** A reply was verified, then encoded, and summed only when it reached the connection. protojson copies a value three times on the way, which takes about a millisecond at that size.
A request was likewise checked when it had been decoded, and summed again only when it was wrapped.

**Fix.** From 4 KiB the gateway does as gRPC does. A reply is encoded twice: the sum is of the first copy, the source is checked after the second, and the second's last bytes leave only if it has that sum.
A put or a transaction is decoded twice.

**Test.** `TestLargeValueThatChangesInTheGatewayGoesNoFurther`, in `etcdapi`.

**Cost.** Running protojson twice would have made scans and watches slower, so the gateway has an encoder of its own, which a test holds to protojson's output. On a busy machine, in one run, it took
5.0 ms for 5,000 keys against 17.0, and 60 µs for a value of 50 KB against 210 (`BenchmarkEncodingJSON`). A large request pays for its second decoding.
That made a put of 50 KB slower than before, until `jsontext` took over the search for a request's end, for which `encoding/json` made two slow passes: 1.44 ms to 0.85 (`BenchmarkDecodingJSON`, one run each).

*Since then* 1,290 more injections found two more gaps. A flip in base64's alphabet spoiled every reply in JSON for 0.6 s, in both copies, so the alphabet is compared with a copy after each use (`TestRottenAlphabetSpoilsNoKey`).
And one put of 99 KB over gRPC was stored corrupt. We do not know where it was hit, but its frames had no checksum while earlier ones of the same read were handled, which can take an allocation.
A large read now has one (`TestRequestThatChangesBehindAnotherInOneReadIsNotRun`). The injections were not repeated after that.
