# A laggard forwarded to one that lagged less

2027-01-10

**How it showed.** On nine separate machines, a developer's trial build timed each replica's batches. One replica was 1,000 entries behind, and forwarded them all. Its slowest batch in each second took 0.3 to 0.7 s.
When a second replica fell 3 s behind, that became 2 to 4 s, though seven others answered within 0.2.

**Cause.** A replica forwarded to any peer that was 32 entries ahead of itself. A peer runs a forwarded batch as its own, however far it lags, since a batch is forwarded only once. With one slow replica that cannot show.

**Fix.** It forwards only to peers that have applied as much as a majority has.

**Test.** `TestReplicaThatLagsDoesNotNameOneThatLagsLess`, in `internal/lab/sim`.
