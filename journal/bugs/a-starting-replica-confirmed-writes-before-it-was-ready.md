# A starting replica confirmed writes a moment before it was ready

2027-01-06

**How it showed.** An independent tester of the promises rebooted one replica of three. At two of three boots it confirmed a few puts between two answers of 503 from `/readyz`.

**Cause.** It forwarded to the first peer that it heard, but was ready only once it had heard a majority. Holding back only in the state `starting` left 5 of 25 boots, as `catching-up` or `repairing`.

**Fix.** `batcher/pending.go` `Cut` forwards nothing unless the view that `/readyz` uses says that the group is ready. The case then showed at none of 25 boots, on one machine.

**Test.** `TestStartingReplicaForwardsOnlyOnceItSaysThatItIsReady`.

**Cost.** A replica that cannot take requests itself, and says 503, now keeps them for up to a second and then refuses them. A peer might have served them.
