# A replica under repair could not be sent a large reply

2027-01-06

**How it showed.** In the check of the promises, a replica under repair refused every Range of over 16 MiB. One such
revision silenced all its watches and Lock waiters, with no error, for as long as the repair lasted.

**Cause.** A peer returned the replies to a forwarded batch in one frame, which has at most 16 MiB, so the whole batch
failed. The broker repeated its read for ever, and every other watcher waited behind that.

**Fix.** Replies of over 4 MiB go in parts, which the origin asks for one by one. If a read of history keeps failing for
15 s, the broker ends its watchers' streams, so that they can resume elsewhere.

**Test.** `TestReplyOfSeveralFramesIsForwarded` and `TestReadThatKeepsFailingEndsItsStreams`.

**Cost.** Two new kinds of frame between replicas, and a round trip for each part. A replica may hold 128 MiB of such
replies for its peers, for 3.5 s. A reply that cannot cross the link in that time still fails.
