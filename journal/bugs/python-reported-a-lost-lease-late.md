# Python reported a lost lease late

2027-01-09

**How it showed.** An independent tester of the clients let a holder's link return briefly, and fall silent. `on_lost` came 1.5 s after the next holder had begun.

**Cause.** The thread that renews also called it, and each step of an attempt could take all the time that was left.

**Fix.** Another thread waits for the lease's end. An attempt also counts the time that it took to connect.

**Test.** `TestPythonReportsALostLeaseThoughARenewalOutlastsIt`.

**Cost.** A second thread for each lease.
