# A restore did not tell a stock holder that its key was gone

2027-01-09

**How it showed.** As an expected failure. A session that was older than the backup took a mutex after it. The restore dropped the key and kept the lease, so the holder worked on beside the next for good.

**Cause.** A stock client watches only its renewals.

**Fix.** The restore marks each lease whose key was the first of a queue and is dropped. That lease keeps its whole TTL, but its renewals fail. The next holder waits out that TTL already. A key counts only if it has a note, which every stock way into a queue now makes. At first an empty value counted too, and an independent tester saw that end the lease of a plain registration. The restore's first step asks for this, so earlier logs replay as they did.

We rejected keeping the lock shut for as long as the lease lives: a client whose fence fails may never unlock. Other losses [do not know the holder](../impossible/know-who-held-a-lock-in-lost-writes.md).

**Test.** `TestARestoreEndsTheRenewalsOfAHolderWhoseKeyItDrops`.

**Cost.** Format 6. That lease's other keys go one TTL after the restore.
