# Certificates are revoked by a signed list, which a reset cannot undo

2027-01-04

**Problem.** Certificates never expire, so a stolen certificate must be revoked. The obvious place for the list is the
replicated state, but a reset may lose that state, and the group would then let the thief back in.

**How we knew.** Not recorded.

**Options.** These were rejected. No numbers were recorded for them.

| option | what is wrong with it |
| --- | --- |
| only in the state | lost in a reset, and forgeable by corruption |
| only a file on each replica | nine machines to reach, and the one that was down is missed |
| refuse everybody after a lossy epoch, until the list is sent again | it needs an operator |
| short-lived certificates | they need clocks, and an authority that is always there |

**Choice.** The authority signs the list, so the list is evidence wherever it turns up, and lists only grow. A replica
obeys the newest list that it has seen: in the state, in its memory, or in the file `revoked` among its credentials. The
state only distributes the list. So one replica's memory is enough to bring the list back after a reset, and one
installed file after anything.

**Wrong guesses.** Not recorded as a guess. A replica serves no certificate until it has looked for the list once. We
first forgot to tell `/readyz` that, and a test met a "ready" replica that refused it.

**Since then.** Copies of the authority sign independently, so replicas merge their lists. [One page](../bugs/two-large-lists-of-revocations-ended-all-revocation.md) has what happens
when two are large, and [another](../bugs/a-revocation-missed-a-certificate-from-a-clock-that-was-ahead.md) how a revocation outranks a certificate from a clock that was ahead.

## How the list spreads

Each replica looks at the state four times a second, and overwrites a list that is older than its own or not signed. The
state machine never reads the list, and only compares and swaps it, so a forged list with a huge number cannot stick.

With no replica's memory and no installed file, revocations are lost along with the data. The test covers both ways
back: eight replicas wiped, and then all nine.

After its first look a replica does not insist on a recent one, because an overload would then shut out every client. So
a replica that was cut off during a revocation can serve the revoked client for a moment after it is back.

## Not an X.509 list

An X.509 list has a line for each certificate, some 40 bytes, so renewing 20,000 controllers twice would outgrow a
write. Ours has a line for each name, with the oldest generation that is still good. A renewal is then the next
generation of the same name, and keeps its leases.

## Telling the client

Refusing the handshake gives "bad certificate", or with gRPC often just a broken pipe. So a revoked client is let in,
given a clear error, and closed within a second. Our own client takes that as a reason to connect again, which reads its
files again. So revoking the old certificate of a client that was renewed fails no request.

## Replicas' own certificates

Replicas read their certificates again at a handshake, at most once a second, and keep the last good ones while files
are half copied. At first a replica could not be revoked, since each has the group's secret and all its data.
[Now it can](../bugs/a-stolen-replica-could-not-be-shut-out.md).

**Since then.** The list also holds [serial numbers, trust and roles](trust-and-roles-are-lines-of-the-signed-list.md), and [its lines are shorter](a-directory-records-only-what-the-group-has-stored.md).
