# Data is named by HighwayHash under a key that no client sees

2027-01-05

**Problem.** A checkpoint names each chunk by its hash, and does not save a chunk whose hash it already has. The hash
was unkeyed XXH3, whose collisions can be computed directly. A value of 5 KB has a chunk to itself, so a client chose
nearly all of the input.

**How we knew.** A client with rights to one prefix did two things to real groups. It gave two keys one hash, and after
a restart no replica could load the checkpoint. It gave a new value the hash of the old one, and after a restart the
confirmed write was gone, in the same epoch. Both attacks are in `test/security/collision_test.go`, and both fail at
`fd49ac7`.

**Options.** Every access hashes a chunk of about 3 KB and up to six nodes of 256 bytes, and the scrubber hashes the
whole state all the time. For 3 KB, XXH3 takes 0.11 µs, HighwayHash 0.40, GMAC 0.95, Poly1305 1.2, SipHash 1.7, SHA-256
1.9 and BLAKE3 2.4. Without their special instructions, GMAC takes 15 µs and SHA-256 takes 11 to 24. An unkeyed hash cut
to 128 bits can also be collided offline in about 2^64 steps, which money can buy; 256 bits would double every node and
the index of blobs.

**Choice.** HighwayHash with 128 bits of output, under a random key of 256 bits that belongs to the group. It is the
fastest of the keyed candidates, needs only ordinary vector instructions, and has no tables, so the key can be checked
at every use. Applying a write costs 15 to 35% more than with XXH3, and a read 24 to 34% more.

**Wrong guesses.** We expected the scrubber to suffer most. It waits for memory, and took about the same time (30% more
without AVX2). We expected GMAC to win, but in Go's library it is less than half as fast here. We expected a cheap
checksum beside each chunk to win back most of the cost of a write; it won back between little and a half.

## Measured

All timings are from one busy, shared AMD EPYC machine (load average 2 to 55 on 32 cores). Nothing was measured on
arm64, where the library has NEON and SVE code.

Nanoseconds for one hash, one run each. GMAC and Poly1305 include the encryption of the tag, since clients see the root.

| | 256 B | 3,000 B | 64 KiB | 3,000 B, no SHA-NI or AVX-512 | the same, and no AVX2 or AES | 3,000 B, no assembly |
| --- | --- | --- | --- | --- | --- | --- |
| XXH3 | 35 | 106 | 1,581 | 129 | 154 | 436 |
| **HighwayHash** | 79 | 398 | 6,685 | 403 | 388 | 3,818 |
| GMAC | 146 | 947 | 18,621 | 894 | 15,336 | 16,387 |
| Poly1305 | 139 | 1,166 | 24,115 | 1,168 | 1,227 | 2,096 |
| SipHash | 178 | 1,747 | 39,305 | 1,748 | 1,621 | (not switched) |
| SHA-256 | 264 | 1,919 | 40,272 | 10,893 | 24,431 | 24,986 |
| BLAKE3 | 374 | 2,433 | 24,887 | (not switched) | (not switched) | 7,453 |

`BenchmarkMachine` in `internal/kv`, with 2 million records (half a gigabyte). The variants of one block ran side by
side, five or seven times. Figures are medians, and can be compared only within a block. Single runs were up to 45% off
the median.

| | write, `writes-pipelined` (µs) | write, `grid` (µs) | read (µs) | scrub all (ms) |
| --- | --- | --- | --- | --- |
| XXH3 | 5.3 | 4.1 | 6.1 | 154 |
| **HighwayHash** | 7.2 | 5.2 | 8.1 | 150 |
| GMAC | 8.5 | 6.1 | 8.8 | 211 |
| SHA-256 | 13.2 | 8.3 | 13.6 | 515 |
| *on weaker processors:* | | | | |
| XXH3, no AVX2 | 6.2 | 4.5 | 5.7 | 129 |
| **HighwayHash**, no AVX2 | 7.3 | 5.3 | 7.6 | 167 |
| GMAC, no AES or carry-less multiply | 51.6 | 35.8 | 53.3 | 2,951 |
| SHA-256, no SHA-NI | 39.0 | 23.8 | 35.6 | 1,829 |
| *with a second checksum:* | | | | |
| XXH3 | 5.7 | 4.1 | 6.0 | 150 |
| **HighwayHash** | 6.5 | 5.2 | 7.5 | 156 |
| HighwayHash to name a chunk, XXH3 to check it in memory | 6.5 | 4.6 | 6.5 | 139 |

The last row was a prototype. We left it out: the chunk would then be verified against a checksum that the root does not
cover, which the proof of reads would have to account for. It is worth another look when the store is redesigned.

In `BenchmarkLifeOfACheckpoint` (506 MB, three runs side by side), the first save took 1.2 to 4.1 s against 0.9 to
3.2 s. Loading took 0.5 to 1.5 s against 0.6 to 0.9 s. The disk was too busy for these to say much.

## How strong it is

Its authors offer HighwayHash as a pseudorandom function, and we know of no practical attack. It has had far less public
analysis than SHA-256 or GMAC, and no proof. We accept that because the attacker has no way to work offline: each try is
a write to the group. If the function is sound, 2^40 chunks give one collision with a chance of 2^-49. Only `sum/key.go`
names the function. Whoever steals a replica has the key.

## The key

- It is `hash.key` among a replica's credentials, and is independent of the peers' secret, which can therefore change
  without touching data.
- The group's id is the SHA-256 of the key, cut short. So a damaged or foreign key is refused before any data is judged
  by it.
- In memory the key has a checksum, which is verified after every hash. On a mismatch no hash is returned. The store or
  the checkpoint store reports its own memory as damaged and is rebuilt, and no file changes
  (`TestDamagedKeyDestroysNothing`). The simulator scrambles these copies too.
- A backup holds keys and values, and no keyed hash, so it restores into any group.

## Every hash, and why it is safe

| hash | kind | why |
| --- | --- | --- |
| chunks, nodes and roots; the index of blobs | group's key | They name data. Buckets of the index cannot be flooded either. |
| a batch's data | keyed by the batch's random ticket | The ticket is drawn by the replica and never shown to a client. The consensus node needs no key. |
| batches, entries, names of log records | XXH3 | A client's bytes reach them only through the hash above. |
| the running hash of results; the version of the revocation list | group's key | Lease ids derive from the first. The second decides a compare-and-swap. |
| the guard of a frame in a file of blobs | salted from the group's key | A value could pose as a huge frame, and make a search after damage skip sound blobs. |
| the header of a frame in the log | XXH3, seeded by the peers' secret | No client sees one, and the record inside is signed. |
| requests, responses, changes, messages, log bodies, tables, pages of backups | XXH3 | Each is checked only against the bytes beside it. A backup file also has a SHA-256. |
| a retry in a session | the request's XXH3 | A client that reuses a sequence number for a colliding request gets its own first answer instead of an error. Nothing is applied. |
| etcd's `HashKV` | 32 bits of XXH3 | It is only reported. |
| a client's name, as the owner of leases | 49 bits of SHA-256 | The operator chooses names, and the client does not. |
