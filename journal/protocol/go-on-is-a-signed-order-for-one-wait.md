# `go-on` is a signed order for one wait

2027-01-08

**Problem.** A blackout that one machine does not survive stops a group of nine, since the survivors cannot tell it from one
in which that machine holds the last copy of a write. They lack one fact, which an operator has: the machine is dead. The only way to
say so was to edit `give_up_after` on five replicas and restart them. The edit named no machine, and stayed for every later wait.

**How we knew.** An independent tester killed all nine, deleted the run directories and started eight. They stayed in doubt with equal
digests, and the edit did nothing until five had been restarted.

**Options.** For the way in: (1) the HTTP port, which is open and promised to be read-only; (2) the peer port, with the authority's own certificate in the handshake, which
the manual tells operators to firewall; (3) the client port, trusting its TLS, which a plain-text group lacks and which any client with all rights passes; (4) the client port, with an
order that the authority's key signs. For the epoch: (a) a reset, as after `give_up_after`; (b) a roll call's epoch in every case; (c) a roll call's where it has the same grounds.
Only (4) and (c) were built.

**Choice.** The fourth. Every replica already has the authority's public key, so no group needs a new certificate. The rule in the node is
that with an order it decides as if `old_disks` were 0, and waits 1 s in place of 15 s or for ever. That gives a precaution if the dead and the visibly damaged are a minority,
and otherwise the reset of `give_up_after`. Both were already in the proof and in the Spin model, which therefore has no new rule.

**Wrong guesses.** We first asked the client port for all rights as well. A replica under TLS refuses every caller until the group has served its list of
revocations, so the command was refused in just the wait that it is for. Only the tests under TLS showed that.

## What binds an order

Each replica gets its own order, which names a *moment*: its incarnation, the hash of its head, and its beat. The server checks the authority's signature, and
signs the order again with the seat's cheap one, which the node checks at every tick.

| variant | what goes wrong | mutant |
| --- | --- | --- |
| a flag in memory | corruption declares the absent dead | `g1` |
| no head or incarnation, as with a random number for each wait | corruption can put the number back together with the order. It cannot put the mark back alone. | `g2`, `g3` |
| no lifetime | a command that was stopped takes effect when a fifth replica is told, hours later | `g4` |
| the order outlives a sign of life | a machine that was only slow to boot is given up at its next pause | `g5` |
| name some of the awaited | a machine that nobody has looked at is given up | `g6` |
| the order also overrules disputed clocks | the epoch falls | `g7` |

An order lapses after 5 s, and the command renews it five times a second. So nothing needs undoing after an interruption. Renewal also covers a replica whose head moves as it fetches
the best log, or that restarts.

A seat that is up cannot be named, even if it is awaited because its disk hangs. It looks the same as one that is still reading a slow disk, so the operator must stop it first.
A refusal comes only after its reason has lasted 5 s, since a command that follows a script's `start` or `kill` sees the group as it was a moment ago.

## The history stays

A roll call's epoch keeps history and watches because the state goes on from a whole log, and revisions above the last seal are refused. Neither depends on who was present. What the mark
adds is a claim: nothing is lost unless a majority was damaged, so nobody is paged. With the dead counted as damaged, a precaution has the same claim. If a majority is dead or blank (`g8`), or a seal
shows a loss (`g9`), the epoch is a reset's.

One thing differs. A roll call has asked every seat, so it starts no lineage. Here a seat that was taken for dead may return with a write that the others lack, and it sets
that aside only if a lineage begins (`ga`). That raises `KeelhaulHistorySetAside`. The price is that a seat which was merely behind by a ballot does so too.

An automatic precaution is still marked as a reset. Nobody has said that its absent seats are dead.

## Cost

On nine real processes, with one dead and three on old disks, the command returned after 0.85 s (one run, on three shared cores). The disk and the messages between replicas are unchanged.

The simulator gives the order in half the runs that end in doubt, and disturbs half of those with further mishaps. It counts the dead as corrupt, and while they make no majority the epoch excuses nothing.
Its first failures were the judge's: a seat that has missed two such epochs rejoins as a blank one, which the class without corruption forbade. In two others a wrong clock
beside a dead or blank majority held the order up, as it should, so the simulated operator sets the clocks when told to. Four more
expected the epoch within 3 s, though late packets of the dead hold an order up for 5 s, as they do any reset.
