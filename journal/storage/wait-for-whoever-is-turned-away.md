# Leases wait for whoever is turned away, in a fleet of any size and under any name

2027-01-10

**Problem.** [Time stood still](time-stands-still-while-many-holders-are-missing.md) only if 100 names were overdue. So two kinds of holder lost leases that they kept trying to renew:
a few holders who queue at the port behind a crowd of watchers, and a fleet that shares one certificate or speaks plain text.

**How we knew.** By reading, and then [on real replicas](../bugs/a-fleet-that-shared-a-name-lost-its-leases-in-a-wave.md).

Two promises had to stay. A dead holder's lease is at most 60 s late, and neither a few clients nor a minority of the replicas can delay everybody's locks.

**Options.** Only the last two were built.

1. *A replica that refuses or lags withholds time by itself.* With a bare majority one starved replica would hold all time up, and one client's flood makes any replica refuse.
2. *Count leases, and not names.* One client could then stop time for all. That is the mutant `sp4`.
3. *A spell whenever renewals fail at a majority.* They do in each election, so every small group's locks would be a minute late after each. And one renewal in 3 s of each connection is already never refused for load.
4. *A spell that lasts for as long as the missing grow fewer.* It would have saved the last of 90,000, but it breaks the bound. That wave was [made shorter](../speed/a-wave-gets-the-processor.md) instead.
5. *Claims that list the names that were turned away.* Whoever waits for a handshake has no name yet, and a replica cannot see a gateway's queue.
6. *A port's word opens a spell.* A replica votes for one if any holder is overdue, and within 5 s its port has kept 100 names waiting for over a second, or has had no seat for them.
7. *A reprieve for one name.* While unusually many of a name's leases come back late, each of its leases that is overdue gets 60 s more, once.

**Choice.** Both. Neither changes what applying does, so roots and recorded logs are as they were.

The sixth counts only clients that have proved their keys, so a stranger cannot raise it, and it goes by names, so a few clients cannot do it to themselves. It still takes a majority, and spends the same minute.

The seventh needs no signal, so it also sees a wave at a gateway. Whoever can earn a reprieve could have renewed those leases anyway. Leases that a client gives up never come back, and so earn none.
A reprieve is what the open spell has left, and later standstills use it up, so the two do not add.

**Wrong guesses.** That a name should need 100 late leases, as a spell needs 100 names. Of 600 that came back at 20 a second, 31 had ended by the time that 100 were back. It now needs 16 over one and a half times its usual number.

## What it costs, and what is left

- If a fleet shares a name, a hiccup that makes 100 of its leases late can delay a lock of that name by a minute. With names of their own that was already so.
- A name that always renews unevenly passes for a wave until its usual number is learnt, in about two minutes.
- A replica that restarts forgets its reprieves, and goes by the cohorts. If a majority restarts during one, the lease ends at once. [It used to get one more TTL](../bugs/a-restart-added-a-ttl-to-a-reprieve.md) if its cohort was gone.
- A few holders are still not waited for on one starved replica, or behind others' wave at a gateway. Nor are they if that wave has one name, or never lets up and comes from one address, whose newest handshakes go first.
