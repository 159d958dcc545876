# On a thin link, a large reply cost our client its lock

2027-01-06

**How it showed.** The tester of the fix for [thin links](large-replies-never-crossed-a-thin-link.md) read 1 MB over 2 Mbit/s, with no fault, and the
reader lost a lock with a TTL of 5 s.

**Cause.** The renewal's reply waited behind the large one on the same stream, and no call was copied while a large reply was arriving.

**Fix.** A renewal that has waited 300 ms behind a large reply is copied to another replica. Its answer does not move the client, since the large reply
would begin again. A client that can reach only one replica is not helped.

**Test.** `TestALeaseOutlastsALargeReplyOnAThinLink`, in `client`.

**Cost.** A second connection while such a reply lasts.
