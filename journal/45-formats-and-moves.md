# What must not be healed: later formats, lost writes, and a seat that moves

## A version that rot cannot raise

A replica heals what it cannot read, so an old program would have wiped a newer one's files. But a version field that
stops a replica is a gift to corruption: one flipped bit, and it waits for an operator for ever.

The version is therefore in every frame of the log and the mark, under the checksum that the group's secret keys, and
it is in that checksum's seed as well. Random bytes there fail the checksum, and are mere damage. A file of its own was
simpler, but its loss would have exposed all the rest. A replica that finds a later version does not exit, since
systemd would start it again every second. It stays up as `outdated`, and says why.

Golden files freeze the formats. One is a replica's whole disk, whose log must replay to the root that was sealed when
it was written; so it also catches a change in what a request does, which would split a group during an upgrade.

## A superseded history

The log of a replica that returned to a new epoch was dropped without trace. The scribe now copies those records
aside first, within 256 MiB in all. We did not keep the old checkpoint too: links to its files cost no time, but up to
twice the state in disk, on every replica that merely lagged. So writes that a replica had already folded into a
checkpoint cannot be exported. A backup is the defence there.

## Moving a seat

The guide said to edit every configuration and restart the replicas in turn. A test of that on three replicas failed:
the newcomer was not admitted until the leader could dial it, and restarting the leader first left one voter of three.

A replica could have announced its own address when it dials. But a configuration may lead through a proxy on
purpose, and an announcement would go round it. Instead a replica reads the addresses in its file again, at most once
a second, whenever it needs one. The move now takes no restart, and the test's client loses no request.
