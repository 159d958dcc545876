# Forwarded writes shut out a replica's own

2027-01-08

**How it showed.** By reading, while we looked for why four starved replicas of nine made 0.6% of all requests fail.

**Cause.** A replica cuts no batch of writes while 16 are pending. The batches that peers forward counted as pending, but were not held to that limit. Each laggard forwarded up to 200 a second.

**Fix.** Forwarded batches do not count against the limit. A replica that is behind also cuts its batches about half as often.
With both, and with other changes of that hour, one request failed of 750,000. Healthy replicas had far fewer than 16 pending on average in that run, so it does not show that this was the cause.

**Test.** `TestForwardedWritesDoNotShutOutAReplicasOwn`, in `internal/frontend/batcher`.
