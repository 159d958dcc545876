# Rights live in the certificate, and owners in the state

2027-01-04

**Problem.** Every certificate had all rights, so one broken controller could delete a region's data. Requests come in
by gRPC, by our own stream and by JSON, and locks make requests of their own.

**How we knew.** Not recorded.

**Options.** (1) Keep users and roles in the store, and check in each handler, as etcd does. But in the store rights
could be corrupted, and a reset could lose them. Then either nobody may do anything, with no operator to repair it, or
everybody may. (2) Put the rights in the certificate, as a URI, since the fault model assumes that credentials are not
corrupted. The options for leases are in the table below.

**Choice.** The second, checked in one place. Every request becomes a `keelhaul.v1` request before it reaches the group,
so `gate.Caller.Submit` checks that, and a handler cannot forget to. The price is that changing rights takes a new
certificate. A certificate with no such URI, such as a peer's, may only ask for the status.

**Wrong guesses.** That a limited client should not choose a lease's id, since "already exists" tells it something. The
first test against a real group failed: our own client chooses ids, so that a group that has lost data cannot give an id
out twice. So we allowed it, reasoning that random ids of 63 bits cannot be guessed, though predictable ids can be
probed, or taken first. That was later [reversed](a-limited-name-holds-no-more-than-is-free.md): an id can be read from
a key, and taken when its lease lapses.

## The check

The check decodes a request with the state machine's own decoder. A partial decoder that allocates nothing would be
quicker. But a field may come twice, and the last one counts, so two decoders could disagree. A new kind of request
needs all rights until the check names it. Backup and restore were written at the same time, and needed no check of
their own.

A transaction is checked on all its branches. Checking only the branch that runs would reveal which branch that was. The
right to write includes the right to read, because a comparison, `prev_kv`, a counter and a count of deletions each
reveal what is there.

Two replies name keys that the request did not: the keys on a lease, which a client with all rights may have attached,
and the bounds of what a reset lost. Access control decodes those replies, cuts them down, and gives them a new
checksum.

## Leases and sessions

They are named by numbers, so no prefix of keys covers them. We considered:

| | why not |
| --- | --- |
| etcd's rule: you may revoke a lease if you may write all its keys | an empty lease is anybody's |
| the owner's hash in the id's top bits, so no state | at 32 bits, two of 20,000 names collide one time in twenty |
| the owner inside the request | the client writes that, and could name whom it liked |

So the replica writes an owner beside the request's bytes, and a lease's row keeps that owner. For a client with all
rights the owner is the zero byte that was there already. The owner is outside the request's checksum, where one flipped
bit would turn a live lease into "not found", so 14 of its 64 bits check the rest. Another client's lease is reported as
not found instead of denied, which every client handles.

## Cost

A client with all rights pays a few memory reads for this. We did not measure what decoding costs a limited client.

**Since then.** A device's certificate [may expire, and take its rights from roles](trust-and-roles-are-lines-of-the-signed-list.md).
