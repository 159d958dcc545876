# One flipped bit left a hole in a backup

2027-01-06

**How it showed.** A review of corrupt memory flipped a bit in the key at which a snapshot would go on, while a page waited for a slow
link. The file held 100 of 300 keys, and `restore --check` called it intact.

**Cause.** The next request lay in memory with no checksum for as long as a page took to send. And the check did not count the keys.

**Fix.** The next request is encoded with its checksum before the page is handed on, and checked when it is used. The check
compares the keys with the summary.

**Test.** `TestBackupGoesOnWhereTheGroupSaidThoughTheResponseIsCorruptedMeanwhile`.
