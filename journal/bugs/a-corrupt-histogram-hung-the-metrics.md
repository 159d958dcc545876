# A corrupt histogram hung the metrics, and kept a core busy

2027-01-06

**How it showed.** A review of corrupt memory set a histogram's count near 2^64. `/metrics` never answered again. 29 of 270 blind injections into counters did the same.

**Cause.** Reading a histogram waits until two counts agree, and nothing watched that page.

**Fix.** The probe gathers the metrics. If that hangs, the probe stops feeding the watchdog, and the worker is replaced. A later blind injection made the page
fail instead, so four failures in a row end the worker too.

**Test.** `TestProbeWaitsForTheMetrics` and `TestMetricsThatKeepFailingEndTheWorker`.
