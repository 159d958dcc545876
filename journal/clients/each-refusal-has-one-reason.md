# Each refusal has one reason, from one list

2027-01-10

**Problem.** About 25 rules could refuse a call, and `keelhaul_requests_total{outcome="refused"}` did not say which had. It counted only the batcher's and the cold keys', too.
Five nested errors were mapped anew in three APIs and on a gateway's link, and the maps had drifted.

**How we knew.** Calm runs on separate machines refused 0.02 to 22% of their calls, and a review could only guess at the rule. Reading the maps showed three disagreements.

| refusal | Go | Python and C |
| --- | --- | --- |
| a cold key, or full links | repeated it within 8 ms, until the deadline | took it for an overload, and gave up after three repeats |
| a queue that was full for a moment | stayed | left, and paid a handshake |
| an overload at a replica that lags | left | stayed |

**Options.** These were weighed, and not measured against each other.

1. A label on `keelhaul_requests_total`. That changes a metric that alerts use, and misses whatever is refused outside the batcher.
2. Count where each rule refuses. Each rule then needs the counter. A call that is judged twice, or a step that a lock's call repeats, counts twice.
3. Count where an API tells its client. There are four such APIs, with the gateways' link, and a rule only returns a constant.

**Choice.** The third. `Refusal` is an enum of the protocol, and is itself the Go error, so to return one allocates nothing. One table gives each its label, its text and one of three pieces of advice: elsewhere, soon or later.
The APIs word only the advice, and the clients read only that, so a new reason needs no new client. Three fates on the gateways' link are gone, and a refusal in its reason's own words crosses it with no text.

etcd's clients match errors by their text, so the reason is in a trailer there. Details in the status would have had to be encoded for each refusal.

**What it costs.** An atomic add for each refusal, and about 25 bytes of trailer in etcd's API. `TestARefusalAllocatesNothing` and `TestARefusalIsWordedWithoutAllocation` hold the allocations at none.
A replica that cannot serve used to format its explanation for every call, and now does so once for each view. Reads through etcd's API still allocate to pass such an explanation on, and HTTP allocates for any reply.
No change of speed was measured or is claimed.

**Wrong guesses.** That a fourth piece of advice was needed for cold keys, which should not be repeated at once, but not be given up either. Once [clients wait out an overload](a-refused-call-waits-in-its-client.md), *later* says that.

**Left.** etcd's JSON has no reason, and nor does `keelhaul bench --api clientv3`. Limits on connections and watches are not in the list, since they refuse no call.
