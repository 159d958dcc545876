# A copied manifest could not be read

2027-01-09

**How it showed.** An independent tester of the operator's tools evicted a member while another was down, and copied the manifest to that one as the command says. It could not read the file, and took the evicted member for a peer until it heard another.

**Cause.** The file had mode 0600, which root's copy keeps. The replica runs as another user.

**Fix.** It has mode 0640. The directories that hold it shut out all others. A umask of 077 still makes it unreadable, and `damaged_files` then names it.

**Test.** `TestAManifestCanBeReadOnceRootHasCopiedIt` in `internal/config`.

**Cost.** None.
