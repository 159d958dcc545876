# Damage that has the right hash, or no check at all

A reading of the proof beside the code found two kinds of state from which a replica never came back.

**Copies of the configuration.** The server hashes its configuration each second. But the log and the state machine
work from copies, and the simulator spared those by their type. With one wrong number in the log's copy, a replica
said that it was serving and acknowledged nothing. A few globals were as bad, since no reload renews them.

We thought of one cure for all: end the process when reloading or writing keeps failing. But a disk that really fails
would then restart it for ever, and reads that are rationed fail nothing that it could count. So the state went instead.
Three globals are constants, one is cleared at each use, the state machine takes its limits afresh in each call, and
the log's are under its checksum, where the simulator now scrambles them.

**A malformed chunk.** A flip while a chunk is being changed goes into its hash. If that reached the agreed checkpoint,
every replica loaded it, failed at the same entry and loaded it again, five times a second. We first reckoned on a new
alarm, after three failures at one position, and a new kind of salvage. Neither was needed: the shelf now takes such a
chunk for a rotten one. It is then never saved, so the store's scrub finds it and a replay cures it, with no reset.
If it is on disk already, nobody serves it, and the ordinary reset announces its keys as lost.

The scrub has to look too. Otherwise only a replica that read the key would drop the chunk, and could never fetch it again.

With the check switched off until the chunk was in the base, 24 simulated groups of 1, 3 and 9 all came back. Those left running
lost 2 to 4 of 36 keys in one announced reset, within 2.5 s. Those restarted still had the checkpoint before, and lost none,
within 7.5 s. The check takes 152 ns for a chunk of 3 KB, where the hash takes 83: a tenth of a second for 2 GB.

A flip in the range of keys that a chunk names is still beyond cure. No one chunk is then wrong by itself.
