# A rotten table garbled a header of /readyz

2027-01-07

**How it showed.** An independent tester of memory made 5,929 blind injections. After one, a serving replica's `/readyz` had bytes of its memory as its `Content-Type`, for the 60 s that it was watched.
Go's HTTP client refuses such a reply. Reads and writes still worked.

**Cause.** The page named no type, so `net/http` guessed one from a table in writable memory, which no probe checks. Another tester corrupted that table in a real worker, and got the same reply.

**Fix.** The page names its type, `text/plain`, so that table is not read.

**Test.** `TestReadinessDoesNotDependOnTheTableOfContentTypes`, in `internal/server`.
