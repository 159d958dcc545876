# A bit that flipped after its chunk's proof got a valid checksum in a read's reply

2027-01-08

**How it showed.** An independent tester listed 20 values of 200 KB with Keelhaul's own client, while flipping single bits in that replica's chunks. Of 200 flips, 9 gave a wrong reply. At `ad3443f` it was 1 of 206.

**Cause.** A read proved each chunk, kept slices of it, and only later copied, encoded and summed them. A seal covers a write's reply, but nothing covered a read's in that time. The proof assumed that nothing flips within a step,
and a step may hold megabytes for milliseconds. Mending a bit in place made it likelier, since the replica now goes on serving.

**Fix.** Each reply is made twice, from the request on, and leaves only if the checksums agree (`kv/reread.go`). Proving the chunks again after the checksum would have been cheaper, but would have left the revisions and the encoded copy unguarded.
The second run takes a range's count from the first. A read no longer copies values out of the store before it encodes them.

**Test.** `TestAFlipBetweenAChunksProofAndTheReplysChecksumChangesNoAnswer`.

**Cost.** On a very busy machine a scan took the state machine 1.4 to 2.3 times as long for each key. A read of one key was still quicker than before, since a batch now proves the meta only once.

**Since then.** The count is guarded too. Counting twice would have doubled the cost of each page of a long list, and halved the keys that one read may count. So the first run hashes each chunk again
after counting it, while it is in the cache, and keeps the count twice. Only a mismatch has the keys counted again. Hashing was a quarter of such a scan's profile, so that is the most that this adds;
on a busy machine it went from about 220 to 240 ns a key. `TestAFlipBetweenAChunksProofAndItsCountChangesNoAnswer`.
