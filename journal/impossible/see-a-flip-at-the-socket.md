# No replica can see a flip before its first checksum, or after its last

2027-01-09

**Problem.** A stock client can store, or be sent, a bit that flips in one replica as a message enters or leaves it.

**How we knew.** In one run a client puts 230, and a bit flips in the kernel's buffer of a plain connection, after TCP has checked it, to give 231. In the other it puts 231, and nothing flips.
From then on all replicas hold the same bytes in both runs. The first must not store 231, and the second must. To refuse or wait in the first is to do so for every put.
A reply is the mirror image: some instruction checks it last, and the flip comes after that one.

**Options.** *Decrypt twice,* and decrypt each record that was encrypted. The record's own tag would then overlap with our checksums. It needs a TLS of our own, and does nothing for plain text, where the kernel's copy is the only one.
*Read twice,* first with `MSG_PEEK`. That would cover a plain request's first copy in our own memory, which is the one that the expected failure flips.
*Ask the client again:* etcd's protocol has no such message.

**Choice.** The window is kept [short](../bugs/a-flip-in-a-small-message-or-a-table-went-unseen.md). This argument does not cover the buffers of HTTP/1.1, which [have their own checks](../bugs/a-flip-in-the-buffers-of-http-went-unseen.md), or a reply's head there, which has none. In plain text the window cannot be closed for the kernel's memory, or for a reply. The first two options could close the rest, and have not been tried. Keelhaul's clients close it with checksums of their own.

**Wrong guesses.** That small messages are gone too soon to be hit.

The expected failure is `TestKnownBugStockClientMissesAFlipAtTheSocket`.

## Why the two options were still not built

They were weighed again on 2027-01-10. A request lies unchecked in our own memory from the return of its read to the checksum of its message, which is one turn of the loop with no wait in it. It lies longer in the kernel, where nothing can check it.
To read twice doubles the system calls for all input in plain text. It helps only if no handler sees a message before the two copies have been compared, and that comparison must itself overlap with each message's checksum, so every frame would be parsed twice.
Every call would pay for that. To decrypt twice needs a record layer of our own in place of `crypto/tls`, whose faults would be worse than the one that it mends.
