# In an overload, refuse a call at its headers, and limit the retries that refusals invite

2027-01-04

**Problem.** A replica already limited its queue by how long requests wait in it. But held to six cores and offered
twice the peak, the group served about three-quarters of the peak, and took up to five seconds to refuse. Through our
own client it was still slow seconds after the overload had ended.

**How we knew.** From `bench/surge`, with nine replicas and 100 MB on one 32-core machine. It ran everything on this
page but the runs with `clientv3`. Each figure is one run.

**Options.** The tables below have every version. At twice the peak, refusing at the headers and a separate limit for
renewals took etcd's API from 27,100 ops/s served to 39,600. With etcd's real client, inviting a retry after every
refusal served 5,200 to 7,700, and a budget of retries served 17,800 and 21,800.

**Choice.** Calls are refused as their headers arrive. Renewals have their own limit, twice that of other calls. A
replica invites 4,096 retries, and after that only 320 a second. Our client fails *new* calls at once while 1,024
refused calls are waiting.

**Wrong guesses.** That renewals should never be refused: their copies then shut out every write. That fewer admitted
requests would wait less: on a starved machine most of a wait is the kernel's scheduling of nine processes, so a smaller
limit only made smaller batches. And that our client could give up a call after a second of refusals (see below).

*Since then* the limit [follows the mean wait and the measured capacity](admit-what-can-be-served-in-120-ms.md), and renewals count towards it.

## Three causes

1. **Refusing cost nearly as much as serving.** By then gRPC had started a goroutine, read the message and decoded it.
   gRPC's tap now refuses the call, on the goroutine that reads the socket.
2. **A refused renewal ended its stream**, and with it every other renewal on that connection. Worse, an overload that
   costs leases makes more load.
3. **Our client retried each refused call until its deadline**, so the overload became a backlog in the client.

| six cores | peak ops/s | served at twice that | refused after, p50 and p99 ms | a light load beside it is normal again after |
| --- | --- | --- | --- | --- |
| etcd's API, before | 37,700 | 27,100 | 92; 1,638 | under a second |
| after | 37,900 | 39,600 | 14; 299 | under a second |
| our client, before | 55,200 | 38,000 | 1; 5,046 | about 3 s |
| after | 55,600 | 62,700 | 0; 10 | under a second |

More than the peak can be served because a longer queue makes larger batches.

**A design that failed.** At first our client gave a call up if refusals had gone on for a second. The test that every
add applies once through any fault then failed. That test refuses a share of calls at random, and rightly expects them
all to get through. Now a call that has begun is never dropped. Failing new calls instead costs the group nothing at
all.

## What our load generator hid

Those runs send each request once. etcd's real client retries a refused request every 25 ms, up to a hundred times. With
300 `clientv3` clients, half puts and half gets, three cores for the replicas and a busy machine, twice the peak was a
collapse. That client retries any read that is `Unavailable`, unless it knows the error's text, so we now send etcd's
own "too many requests". But a burst, or the backlog of an election, is better retried than reported, which is why there
is a budget of invitations to retry.

| | peak ops/s | served at twice that | a failure took, mean |
| --- | --- | --- | --- |
| every refusal invites a retry | 23,900; 26,900; 26,900; 25,200 | 5,200; 5,800; 6,800; 7,700 | 5 s |
| a budget of invitations | 21,100; 20,900 | 17,800; 21,800 | 276 ms; 45 ms |

## Clients that try a second replica

Then we let the generator do as the stock controller does, and send a copy to another replica after 300 ms. Any wait
over that doubles the load, which lengthens the wait. Each row adds to the row before. The cells are the share of the
peak that was served, with the longest stall of writes.

| | six cores | four cores |
| --- | --- | --- |
| as above, with renewals never refused | 54%, 1.8 s | 24%, 0.7 s |
| aim at waits of 100 ms, not 200 | 63%, 2.5 s | 29%, 4.1 s |
| a limit for renewals; count a call from the tap; at least 256 let in, not 512 | 37%, 0.3 s; 37%, 0.3 s | 20%, 0.8 s |
| a refused renewal says "too many requests", and its stream is read no further | (the host was busy) | 11%, and it stayed down |
| at least 640 let in | 70%, 0.2 s | 59%, 0.2 s |
| cut the limit when requests expire | 87%, 0.2 s | 50%, 0.2 s |

We did not observe the run that stayed down while it happened. One replica had failed 60,000 requests as too old, and
the limit then rose in any period without an answer, which would keep a group a whole deadline behind for good. With the
fourth row the generator also stopped cancelling a first copy when a second was refused.

**What is left.** On four cores, copies still cost half the peak. A lightly loaded client of ours never has 1,024 calls,
so it waits for seconds instead of failing. And the leader changed in many of these runs.

## 20,000 connections at once

In plain text a wave of connections, lease grants and then expiries lifted a steady 50,000 ops/s to a p99 of 126 ms in
its worst second. With TLS it was 2.4 s, and 10,939 requests were refused. Go has no priorities, so at each step the
consensus goroutine went to the back of a queue of two thousand handshakes.

A limit on handshakes in progress would let a few silent clients block the rest. So a handshake holds a *turn* only
while it computes, and gives the turn up whenever it reads or writes. There are turns for a third of the processors. The
worst second was then 88 ms, nothing failed, and all 20,000 clients had their leases after 6 s. We lowered the priority
of the wave's own processes at the same time, and the host was quieter, so the turns deserve only part of that gain.

## Later, and undecided

With nine replicas on two cores, one profile of twice the peak showed 78,000 refusals a second, copies included, and
batches that waited 1.9 s. Reading and answering sockets took half of the CPU, and the consensus goroutine waited behind
that work. We tried pausing a connection for 50 or 100 ms after a refusal, so that each system call carries several
calls. But the machine was so busy that the peak itself moved between 10,000 and 21,000 ops/s. The runs showed nothing,
and the pause was not kept.
