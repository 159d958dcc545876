# A limited name repays its work and history by a replicated clock

2027-01-05

**Problem.** Processor time and history are used up, not held, so [a share of a
pool](a-limited-name-holds-no-more-than-is-free.md) does not cover them. Admission counted requests, and a request of
thirty bytes can cost seconds, or megabytes of history.

**How we knew.** In a security review, one limited client sent ten transactions a second, each with 1,000 counts over
30,000 keys. No honest write succeeded for 44 s. With 200 `ignore_value` puts on one large key it flushed 256 MiB of
history in 1.8 s, and backups failed.

**Options.** (1) A token bucket in each replica's access control, which learns a cost only from the reply, when up to
16,384 more requests are already admitted, and nine replicas make nine budgets. (2) A share of each entry:
deterministic, but there are hundreds of entries a second, so it bounds no rate. (3) Let a backup pin the history: that
breaks the bound on memory, or with a cap of twice the size buys another 1.8 s, and does nothing for watchers. (4) A
leaky bucket in the replicated state, which needs a clock there.

**Choice.** The fourth. Replicas already write a claim twice a second to [time
leases](../storage/replicate-the-ages-of-leases.md). Each claim now advances a clock by its part of half a second, and
claims go on while anybody is in debt. A name may spend 4 million units of work or a 32nd of the history in a second,
and 2 million units in one request. The state machine refuses the very next request, even in the same entry.

**Wrong guesses.** The first plan was the bucket in access control; working out the burst that it lets through ended
that before it was built. The first version gave a name in debt one small request in every entry, whatever it owed. But
one access can hash a value of 1.5 MiB, so that was no bound. The allowance now ends when the debt reaches its maximum.

## Details

- The first 1,024 units and 2 KiB of history in each entry are free, so an ordinary controller stores no debt. An
  account is read only while some name owes nearly a second.
- Reads are not in the log. Each replica keeps their debts in memory, and repays them at each tick.
- A replica whose clock is wrong changes the rate of repayment, and nothing else. With four of nine down it is five
  ninths.
- Lease expiry is charged to the owner, but never delayed for its debt, since others may be waiting for its locks. So a
  name that lets much data expire together still flushes the history, once, and then waits.
- One name needs about half a minute to turn the history over. A backup needs only the history between two of its pages,
  so it pins nothing.

Three replicas on a busy shared machine, one run each:

| | before | after |
| --- | --- | --- |
| keys that a greedy client visited in 5 s | 70 million | 14 million |
| an honest client's writes, one at a time, meanwhile | 10 | 625 |
| the review's ten transactions a second: longest gap in honest writes | 44 s | 0.33 s |
| a backup during the `ignore_value` puts | failed | succeeded |

For the third row we had to slow the attack's own loading of 30,000 keys, which the budget now refuses when it is sent
without a pause.
