# A reserve bears its group's id, and its clock leads by 30 days

2027-01-10

**Problem.** When a region's machines were lost, its data could be restored into a new group, but no running client of ours would use that: it had another id. A group that was rebuilt with the same id served, empty, before its restore.
And an old site that came back opened a later epoch than its successor's, with higher fencing tokens.

**How we knew.** A trial from the manual alone destroyed five machines. None of 102 running clients came back, and the new group gave lock token 4 after 9,624.

**Options.**

1. The successor has its own id, and names its predecessor in a header. Three clients, the census of a new client and the gateway would each need a rule for that, and devices in the field a new library.
2. The successor shows the old id. Clients already refuse any reply below a stamp that they have seen, so a successor whose stamps are higher is never left.

For the lead, the restore could open one epoch 30 days ahead, and rely on the landmark to keep later ones above it. But then the epoch is ahead of the clock, a case in which stamps can fall when a majority loses its files. Or the reserve's clock could lead.

**Choice.** Option 2, with a clock that leads. The first half of a reserve's id is the old group's, and the next byte counts the sites before it. The id is signed in each replica's certificate, so no edit, wipe or flip turns a reserve into an ordinary group, and an earlier program refuses its keys.
The Python and C clients did not change. The Go client got one line, so that it does not keep returning to a favourite at the old site. A gateway's clients may be stock ones, so the gateway itself refuses earlier sites.
[The proof](../../spec/CONVERGENCE.md#when-a-reserve-takes-over) has the rules, and the mutants `rs1` to `rs5` break one each.

**Wrong guesses.**

- It seemed enough that a waiting reserve refuse reads and writes, as any group does during a restore. But it still answered a status or a new session, with its stamp, and a client that listed both sites would then have refused the living one for a month. So a waiting reserve gives no stamp, unless the request is marked as a restore's.
- That mark was first a flag on every request of `keelhaul restore`. Replicas call an unknown field malformed, so the new command could not have restored an earlier program's group. It now asks once with the mark, and keeps it only for a reserve.
- With one id and one authority, the old site's manifests were valid at the reserve. Manifests and orders now name the whole id.
- Revocations name replicas by seat, and a gateway carries them from one site to the next. To revoke r2 at the old site would have shut out the reserve's r2. A reserve's certificates therefore begin 4,096 eras higher.

The first, third and last were found by reading, and the second by the first run.

## A run

Thirty Python clients listed both sites, and took ten locks in turn, with fenced writes. North had three replicas and 107 MiB, and south four; all shared four cores of a very busy machine. It was one run.
A drill took 17 s. North lost power, and the restore took 14 s. Each client had a lock of south's 3.5 to 3.7 s later, of which the locks' wait of one TTL is 3 s. North then came back by a roll call, and south had a blackout of 6 s beside it.
In 3,603 holds no token fell. North opened at index 3,354,491,200,000, and south had opened at 3,613,689,600,000. We have not timed a restore of 2 GB on capped links.

## Drills

A filled reserve captures each client that reaches it, for good, and that is what a takeover needs. No rule in a client can tell a drill from that: one that moved only when its own site was silent would be captured by a drill during any short outage, and a stock client has no rules at all.
So the operator says which it is. `restore --drill` goes through every step but the last, on the real machines, and leaves the reserve waiting.

We thought of refusing a restore while the old site still answers. But a site that is half alive is a good reason to take over, and the command would need that site's addresses.

## Retiring

The order could have been a line in the list of revocations, which spreads by itself. But groups in plain text have no such list, and it would spread by gateways in both directions. It is a file of its own, and the command delivers it.
An old site cannot wait for that at each start, since it need not know that it has a reserve. So until the order arrives it serves whoever has not met its successor, which [LIMITS](../../test/CASES.md#a-site-that-a-reserve-has-succeeded) admits.

## The upgrade, one machine at a time

Replicas name their wire format in the TLS handshake, so those of formats 6 and 7 exchange no frame, and cannot diverge. To each side the other is a set of machines that are off, which the proof covers. We did not try to make them talk: they apply an entry differently.

We upgraded nine replicas from `00e228b`, with 50 MB, under `keelhaul bench --rate 2000 --controllers 1000` with leases of 30 s, which checks every answer. All nine and the load shared four cores of a very busy machine, and files were in memory.
Replicas were replaced 3 s apart, or all at once, in turns.

| | the longest stall of writes |
| --- | --- |
| one at a time, etcd's API | 5.8, 5.6 and 8.1 s |
| all at once, etcd's API | 7.4, 7.5 and 7.8 s |
| one at a time, Keelhaul's client | 7.8 s |
| the same, and the fifth is killed for good just after its start | 10.3 s |
| the same from `b2c32617`, whose format is also 7 | 0.3 s |

An earlier run at 3,000 a second, 4 s apart, stalled for 10.4 s, and one of three replicas for 4.0 s. In no run was an answer wrong or an epoch opened, and the replicas ended with one digest. Calls that waited over 5 s failed.
The stall comes when the fifth stops. Only it has the latest writes on the new side, and it must start before the other four can go on. So going one at a time saves little. Its use is that the first four machines show whether the new program runs, while the group still serves.
