# A full port refuses the newcomer, and evicts only a client that holds far more

2027-01-09

**Problem.** When connections passed their limit, the port closed one of the client that held most. In a fleet all hold the same, so each newcomer evicted a controller that was
being served, which came back and evicted the next. Each eviction also lined up all callers.

**How we knew.** A tester killed four of nine replicas under 90,000 controllers. That put 18,000 on each survivor, which had room for 17,900. The survivors lost their own clients too,
logged evictions and hung connections, and 25,124 leases ended.

**Options.** (1) Evict, but in batches. That is cheaper, and still never ends. (2) Stop accepting. Newcomers would wait in the kernel with no reason, an operator among them, and one client could take
every seat. (3) Refuse everybody before the handshake. That has the same two faults, since only the handshake says who it is. (4) Decide after the handshake, and before it where the address is enough.

**Choice.** The fourth. One replica with 128 MiB for connections was offered 3,000 controllers for 30 s, on a busy machine:

| | seated | evicted | the replica's CPU once full |
| --- | --- | --- | --- |
| before | about 2,200 | 2,809, and rising | 0.56 s a second |
| after | 2,034 | 0 | 0.17 s a second |

**Wrong guesses.** That gRPC's refusal could be settings and then GOAWAY, which is how HTTP/2 would have it. By its source, gRPC for Go takes the settings for success, forgets its back-off, and dials again at once.
That the hung connections were calls. A hello with a post-quantum key takes two reads, so a handshake that waited 8 s for its turn had unread bytes, and was shut down.

## The rules

- A connection is a *stranger* until its client and protocol are known. It is then *seated*, unless the seated would hold over 31/32 of the connections or 15/16 of the memory.
  The rest is for handshakes, and for the watches that the latest have yet to open. The limit on connections already kept 640 descriptors for the disk, the peers and the HTTP port.
- A name makes way if it holds 8 connections or 1 MiB more than the newcomer's, and so does one connection that holds 1 MiB more than the mean. The largest of each is kept
  as accounts change, so a refusal needs no search. One search evicts up to 1/256 of the limit.
- If seated clients grow past the limit, and none holds much, the latest to come go first. Their refusal has only come late.
- An operator may pass the seats by 1/128: a certificate with all rights, a replica's or a gateway's, whose name has at most 8 connections. In plain text it is whoever is on the same machine.
  The process's own probes always pass, or a full replica would take itself for damaged.
- While nobody would make way, an address that has shaken hands before, and never as an operator, is refused before the handshake. One in each 50 ms is heard anyway, since an operator may share it.
- While over 16 connections seem hung at once, each gets 24 s and not 8. To end none would leave wide damage unhealed.

## What it costs

A fleet whose controllers have all rights, each in its own name, takes the operators' seats too. A stock gRPC client shows only that the first frame was GOAWAY, or TLS's alert `user canceled`.
Keelhaul's clients [word both](../bugs/python-and-c-took-a-full-ports-refusal-for-damage.md), JSON gets the reason in a 503, and the replica logs `full`. The HTTP port still evicts, since its connections are brief.
