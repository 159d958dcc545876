# Sign with a cheap keyed hash, and check the signature at every use

2027-01-04

**Problem.** Consensus adopts the largest number that it hears, so one forged ballot spreads through a group. Checksums
do not help, because a value can be wrong before it is checksummed. A number must come with evidence that one broken
replica cannot produce by accident. Memory can be corrupted between a message's arrival and its use, so a check on
arrival is not enough.

**How we knew.** Not recorded.

**Options.** (1) ed25519, with a key for each seat: 26 µs to sign and 48 µs to verify, which allows checks only in
elections and repair. (2) SipHash-128, with a key for each seat and all keys known to the group: under 0.2 µs to sign or
verify, which allows a check at every use.

**Choice.** Keyed hashes. A replica's code signs only for its own seat, and the fault model assumes that code and keys
are not corrupted, so against accidents the two options are equal. Neither helps against a replica that lies on purpose,
because majority quorums do not tolerate one.

**Wrong guesses.** We assumed that a value with a valid signature is safe in memory. An *old* valid value is not safe.
The simulator puts back marks and votes that were once true, and noticing that takes a second copy to compare with
(`core/word.go`, `core/mark.go`). We also limited an entry to 1,024 batches, without noticing that the mark holds a
whole entry and is limited to 3 KiB.

## Where the figures come from

The ed25519 design was costed and not built. Its figures are from earlier measurements on the same kind of machine. At
1,000 entries a second, each replica checks about 9 votes and 5 signed state hashes for each entry, which would take 0.7
of a core on each replica with ed25519. In a CPU profile of the simulator, SipHash is 3%.

## What cheap signatures allow

- Every entry carries its ballot's certificate, so an entry can be verified by itself, from any sender, in any order.
- Every state hash is signed, so every reply has a seal, which the client can later show as proof of a rollback.
- Leadership is a signature on the last entry that the leader made, and not a flag that corruption could set.
- The simulator runs the real signatures.

## Cost

Whoever steals one machine can forge the other seats' signatures. Such a thief could already become leader and write
anything. Peers still authenticate each other with their own TLS keys, and clients never see the secret.
