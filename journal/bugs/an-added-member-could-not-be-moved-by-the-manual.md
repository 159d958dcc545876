# An added member could not be moved by the manual

2027-01-09

**How it showed.** An independent tester of the operator's commands followed the steps for moving a seat with a member that had been added. It stayed isolated.

**Cause.** The other configurations have no entry for it, so the search and replace matched nothing there. The manual had then dropped the steps, and their pattern had missed `r10.toml`.

**Fix.** The manual has the steps, with the entry that an added member needs.

**Test.** The steps were run once on four real replicas, and the moved member served. No automatic test follows them.
