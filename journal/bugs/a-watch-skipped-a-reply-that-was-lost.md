# One flip on the wire made our client's watch skip a change

2027-01-06

**How it showed.** The review of the client flipped a bit in a frame's type, or in the tag of a reply's field. The watch went on without that change.

**Cause.** Either flip makes a whole reply vanish, with its checksum. Nothing tied a reply to the one before.

**Fix.** A watch's responses are numbered inside the checksum, and a sign of life has the last number. At a gap the client opens the watch again.

**Test.** `TestAWatchNoticesAReplyThatIsLost`, in `client`.

**Cost.** Two new fields. The client needs a replica that sends them.
