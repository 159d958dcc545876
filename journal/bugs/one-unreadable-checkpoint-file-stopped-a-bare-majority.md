# One unreadable checkpoint file stopped a bare majority

2027-01-06

**How it showed.** A tester left one replica of three dead, and restarted another with one checkpoint file of a foreign owner. The
group never served again, although the third held every byte.

**Cause.** A file was [given up](files-that-could-not-be-read-were-given-up.md) only while a majority served without its replica,
and that majority needed the replica.

**Fix.** A checkpoint's file is also given up, after the same 10 s, if one live peer with a sound disk holds the same checkpoint or as
much of the log. A peer with disk errors of its own does not count, and those with such errors must be a minority. An independent tester showed
why: two of three gave their files up on the word of the third, which then crashed, and the new epoch lacked keys.

That rule [could still lose keys](two-replicas-gave-up-their-checkpoints-on-one-holders-word.md), and has been replaced.

**Test.** `TestOnlyPeersWithSoundDisksSpareAReplica`.

**Cost.** Such a group stands still for those 10 s. If the error would have passed later, the checkpoint is fetched needlessly, and
until then that peer may have the only copy in use.
