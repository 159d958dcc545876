# A bulk load shut out renewals

2027-01-06

**How it showed.** The review of the API kept 90 puts of 1.4 MB in flight on one replica, while twenty clients renewed leases of 5 s there. Four or
five lost their leases within a minute.

**Cause.** The batcher's totals for all requests, 64 MiB and 16,384, applied to renewals too. A renewal that was let in also waited behind all queued
writes of up to 16 KiB.

**Fix.** Renewals are bound only by their own count, and go to the front of the next batch. A padded renewal counts as an ordinary write.

**Test.** `TestRenewalsPassAFullQueueAndLeaveFirst`.
