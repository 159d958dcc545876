# A replica with a full disk took requests that it could not apply

2027-01-06

**How it showed.** An independent tester of the promises filled one disk of five, in a nearly quiet group. That replica said `serving` and was ready, but all 13 requests to it
timed out, and no watch opened. With two full disks, it also passed its requests to the other one.

**Cause.** A replica whose disk takes nothing goes on from memory until 64 MiB wait for the disk. Then it takes no further entry. But it took requests until it was 32
entries behind, and its peers' requests until it was 1,024 behind, which in a quiet group may be never. Also the time for which a disk had not answered wrapped around, so
that every two minutes the disk passed for sound for 2 s.

**Fix.** A replica whose disk is stalled, and whose log takes no more, does not take requests. So it passes its own to the others, is passed none, and says `catching-up`.
The time no longer wraps to zero.

**Test.** `TestReplicaWhoseLogTakesNothingMoreTakesNoRequests` in `internal/lab/sim`. On real processes no request of the tester's cases fails any more, and the watch gets its notices.
