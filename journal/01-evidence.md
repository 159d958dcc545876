# Evidence is cheap, so check it at every use

**Problem.** Consensus adopts the largest number that it hears, so one forged ballot infects a group. Checksums do not
help: a value can be wrong before it is checksummed. A number must come with something that one broken replica cannot
make by accident. And since memory rots between arrival and use, checking on arrival is not enough.

**Options.**

| | sign | verify | what it allows |
| --- | --- | --- | --- |
| ed25519, a key for each seat | 26 µs | 48 µs | checks in elections and repair only |
| SipHash-128, a key for each seat, all known to the group | under 0.2 µs | the same | checks at every use |

The ed25519 figures are from earlier measurements on the same kind of machine; that design was costed and not built.
At 1,000 entries a second, each replica checks about 9 words and 5 confirmations for an entry: 0.7 of a core each with
ed25519. In a CPU profile of the simulator, SipHash is 3%.

**Choice.** Keyed hashes. A replica's code signs only for its own seat, and code and keys are the things that the fault
model spares, so against accidents the two are equal. Against a replica that lies on purpose neither helps, because
majority quorums do not. Peers still authenticate each other with their own TLS keys, and clients never see the secret.

What the low price bought:

- Every entry carries its ballot's certificate, so an entry proves itself, from anybody, in any order.
- Every confirmation is signed, so every reply has a seal that the client can bring back as proof of a rollback.
- The role of leader is a signature on the last entry made, not a flag. There is no role to forge.
- The simulator runs the real signatures.

**Cost.** Whoever steals one machine can forge the others' signatures. They could already lead, and write anything.

**Wrong guesses.**

- I assumed that a value with a valid signature is safe in memory. An *old* valid value is not: the simulator puts
  once-true marks and words back, and to notice that takes a second copy to compare with (`core/word.go`, `core/mark.go`).
- I limited an entry to 1,024 batches without noticing that the mark holds a whole entry, and is limited to 3 KiB.
