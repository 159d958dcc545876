# A slow replica never sent its clients away

2027-01-08

**How it showed.** By reading.

**Cause.** A replica that lags refuses clients once its batches take 120 ms on average. That average took no sample of over 80 ms. The test stored a value that the average could not reach.

**Fix.** A sample may have 240 ms.

**Test.** `TestAReplicaThatLagsKeepsItsClientsOnlyWhileItForwardsQuickly`, now in `internal/frontend/admission`, goes through the average.
