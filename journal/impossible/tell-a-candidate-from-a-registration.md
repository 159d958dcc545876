# No replica can tell a candidate's transaction from a registration

2027-01-09

**Problem.** After a roll call on old disks, clientv3's Observe can name a candidate while a forgotten leader is at work.

**How we knew.** Take a client that reads the oldest key of a prefix, finds none, and watches the prefix. Another then puts `NAME/LEASE` if it is absent. In one run they are an observer and a candidate, and the disks were old.
In the other they look for a service and register it, after a harmless blackout. The replicas have had the same bytes, and the event should wait only in the first. The candidate's next read tells them apart, but it comes only after the put is answered, and as late as the client likes.

**Options.** *Hold up the transaction or its event for a TTL.* That is safe, and is done after a restore or a reset. After every blackout it would hide each such service for its TTL, which may be hours.

**Choice.** So this is a trade, and only the two runs are beyond telling apart. A blackout holds up no registration. [Reads of the leader](../bugs/observers-named-a-candidate-in-its-grace.md) wait once the candidate has made its read.

**Wrong guesses.** That no observer could be helped.

**Since then.** [The trade went the other way](../bugs/a-stock-waiter-won-by-a-key-that-came-back.md): a blackout holds up a new registration of that form too.
A key that was put just as the epoch opened [now waits too](../bugs/a-candidate-joined-just-as-an-epoch-opened.md), so nothing of this is open.
