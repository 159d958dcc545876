# A later format is never repaired: its version is under a keyed checksum

2027-01-04

**Problem.** A replica repairs what it cannot read, so an old program would have wiped a newer program's files. But a
plain version field that stops a replica turns one flipped bit into a wait for an operator, for ever.

**How we knew.** Not recorded.

**Options.** (1) A version file of its own. That is simpler, but its loss would expose all the other files. (2) The
version in every frame of the log and the mark, under the checksum that the group's secret keys, and in that checksum's
seed as well. No numbers were recorded.

**Choice.** The second. Random bytes in the version fail the checksum, and count as ordinary damage. A replica that
finds a later version does not exit, since systemd would start it again every second. It stays up as `outdated`, and
says why.

**Wrong guesses.** None is recorded for formats. Our guide to moving a seat was wrong (see below).

## Golden files

Golden files freeze the formats. One of them is a replica's whole disk, whose log must replay to the root that was
sealed when it was written. So it also catches a change in what a request does, which would split a group during an
upgrade.

## A superseded log is set aside

When a replica returned to a new epoch, its log was dropped without trace. The log writer now copies those records aside
first, within 256 MiB in all. We did not keep the old checkpoint too. Links to its files cost no time, but up to twice
the state in disk, on every replica that merely lagged. So writes that a replica had already folded into a checkpoint
could not be exported, and a backup was the only defence for them.

## A seat moves without a restart

The guide said to edit every configuration and restart the replicas in turn. A test of that on three replicas failed:
the new machine was not admitted until the leader could dial it, and restarting the leader first left one voter of
three.

A replica could have announced its own address when it dials. But a configuration may lead through a proxy on purpose,
and an announcement would bypass the proxy. Instead a replica reads the addresses in its file again, at most once a
second, whenever it needs an address. The move now takes no restart, and the test's client loses no request.

**Since then.** A superseded checkpoint [is kept too](keep-a-superseded-checkpoint-in-place.md).
