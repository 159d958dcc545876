# Rights in the certificate, owners in the state

**The problem.** Every certificate had all rights, so one broken controller could delete a region. Requests come in by
gRPC, by our own stream and by JSON, and locks make requests of their own. etcd checks in each handler, and keeps users
and roles in its store.

**Where rights live.** In the store they could rot, and a reset could lose them: then either nobody may do anything,
with no operator to mend it, or everybody may. Credentials cannot be corrupted, so rights are a URI in the certificate.
The price is that changing them means a new certificate. A certificate with no such URI, such as a peer's, may only
ask for the status.

**One place.** Everything becomes a `keelhaul.v1` request before it reaches the group, so `gate.Caller.Submit` judges that,
and a handler cannot forget to. It decodes with the state machine's own decoder. A skimmer that allocates nothing would
be quicker, but a field may come twice and the last one counts, so two readers are two chances to disagree. A new kind
of request needs all rights until it is named: backup and restore were written at the same time, and needed no check.

A transaction is judged by all its branches. Judging only the one that runs would tell which one that was.
Write includes read, because a comparison, `prev_kv`, a counter and a count of deletions each tell what is there.

**Leases and sessions** are named by numbers, so no prefix covers them. We considered:

| | why not |
| --- | --- |
| etcd's rule: you may revoke a lease if you may write all its keys | an empty lease is anybody's |
| the owner's hash in the id's top bits, so no state | at 32 bits, two of 20,000 names collide one time in twenty |
| the owner inside the request | the client writes that, and could name whom it liked |

So the replica writes an owner beside the request's bytes, and a lease's row keeps it. For all rights it is the zero byte
that was there already. It is outside the request's checksum, where one flipped bit would turn a live lease into "not
found", so 14 of its 64 bits check the rest. Another's lease is not denied but not found, which every client handles.

**Two replies name keys that the request did not:** the keys on a lease, which somebody with all rights may have
attached, and the bounds of what a reset lost. The gate opens those, cuts them down, and gives them a new checksum.

**A wrong guess: a limited client should not choose a lease's id,** since "already exists" tells it something. The
first test against a real group failed: our own client chooses ids, so that a group that has lost data cannot give one
out twice. It is allowed. Random ids of 63 bits cannot be guessed; predictable ones can be probed, or taken first.

**Cost.** A client with all rights pays a few loads of memory for this. We did not measure what decoding costs a
limited one.
