# A revocation that a reset cannot undo

**The problem.** Certificates never expire, so a stolen one must be revoked. The obvious place for the list is the
replicated state, and that is what a reset may lose. A group that heals by letting the thief back in has not healed.

| option | what is wrong with it |
| --- | --- |
| only in the state | lost in a reset, and forgeable by rot |
| only a file on each replica | nine machines to reach, and the one that was down is missed |
| refuse everybody after a lossy epoch, until the list is sent again | it needs an operator |
| short-lived certificates | they need clocks, and an authority that is always there |

**What we did.** The authority signs the list, so it is evidence wherever it turns up, and lists only grow. A replica
obeys the newest that it has seen: in the state, in its memory, or in `revoked` among its credentials. The state is just
how it gets around. Each replica looks four times a second, and overwrites a list that is older than its own or not
signed. The state machine never reads it, and only compares and swaps, so a forged list with a huge number cannot stick.

So one replica's memory is enough to bring it back after a reset, and one installed file after anything. With neither,
revocations are lost along with the data. The test does both: eight replicas wiped, and then all nine.

A replica serves no certificate until it has looked once. We first forgot to tell `/readyz`, and a test met a "ready"
replica that refused it. It does not insist on a recent look after that: an overload would then shut out everybody. So
one that was cut off during a revocation can serve the revoked client for a moment after it is back.

**Not an X.509 list.** That has a line for each certificate, some 40 bytes, so renewing 20,000 controllers twice would
outgrow a write. Ours has one for each name, with the oldest generation that is still good. A renewal is then the next
generation of the same name, and keeps its leases.

**Telling the client.** Refusing the handshake gives "bad certificate", or with gRPC often just a broken pipe. So a
revoked client is let in, told in words, and closed within a second. Our own client takes it as a reason to connect
again, which reads its files again, so revoking the old certificate of one that was renewed fails no request.

**Replicas** read their own certificates again at a handshake, at most once a second, and keep the last good ones while
files are half copied. They cannot be revoked: each has the group's secret and all its data.
