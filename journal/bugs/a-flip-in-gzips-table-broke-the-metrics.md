# A flip in gzip's table broke the metrics

2027-01-06

**How it showed.** After a blind injection into a replica's memory under load, every request for `/metrics` panicked, and still did 32 s later. The replica served its clients as before.

**Cause.** Prometheus asks for a compressed page. The compressor has tables in writable memory, and the probe gathers the metrics without compressing them.

**Fix.** The page is not compressed.

**Test.** `TestMetricsDoNotDependOnTheTablesOfGzip`.

**Cost.** A scrape takes several times as many bytes.
