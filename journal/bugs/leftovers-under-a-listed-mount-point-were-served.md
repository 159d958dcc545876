# Leftovers under a listed mount point were served

2027-01-09

**How it showed.** An independent tester of the core copied each replica's files to a volume, listed that in `/etc/fstab`, and mounted it over them. The keys were read-only, so there was no record.
After a blackout the replicas started first, and served the old files.

**Cause.** The list counted only for a path that did not exist.

**Fix.** It counts for any path. A tester followed the advice to mount the volume, and so hid the only data. So the replica now says that a mount would hide its files.

**Test.** `TestFilesUnderAListedMountPointDoNotEndTheWait`.

**Cost.** A replica that has always run below an entry which is never mounted now waits, until a majority serves without it, or the entry is taken out.
