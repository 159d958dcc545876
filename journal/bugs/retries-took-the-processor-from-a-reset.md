# Retries took the processor from a reset

2027-01-06

**How it showed.** An independent tester ran nine replicas with 2 GB and 50,000 operations a second on one machine. After five were destroyed, service
[took 36 s](../results/2027-01-06-the-second-check.md#at-full-size), against the promised 30. The reset did not wait for anybody. For 9 s the five searched their files of
random bytes, for 19 s they fetched, and for 7.5 s they replayed the log, all on processors that were full.

**Cause.** While no majority can serve, every call of a stock client fails, and is sent again and again. The replicas read each copy in full, since the limit on waiting
requests follows the answers, and there were none. In a group of three at 2 GB, the checkpointer had a sixth of a replica's processor time, and gRPC most of the rest. The same fault
took 13 s without clients, and 41 and 48 s with them.

**Fix.** Once a replica has had no answer for 2 to 3 s, while it hears a majority and no majority takes requests, it reads only about 2,500 of etcd's calls a second.
It refuses the rest at their headers, as under overload. The first answer ends that. Renewals and Keelhaul's own client are not rationed. Nor is a replica that is cut off or in
doubt, since its clients must be free to try another, or be told why.

We also let the fetch keep a longer queue, of 100 ms. That gained 4 s of 32 in one run, which is within the spread, and would delay heartbeats on thin links. It was not kept.

**Test.** `TestFewCallsAreReadInALongOutage`, since [one rule](../clients/one-rule-for-overload.md) has replaced that ration. [The runs](../results/2027-01-06-resets-and-refills.md) have the times.

**Cost.** During such a recovery a busy replica answers many calls with `too many requests`, which clientv3 does not retry. Those of the last seconds might otherwise have
succeeded on a retry.
