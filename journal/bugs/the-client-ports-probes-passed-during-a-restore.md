# The client port's probes passed during a restore

2027-01-09

**How it showed.** An independent tester of operations saw `/readyz` and `/health` pass on the client port, while a restore refused every request.

**Cause.** They asked the batcher, which must stay ready for the restore's own requests.

**Fix.** They ask what the HTTP port's `/readyz` does.

**Test.** `TestProbesHeedAStricterCheck`.
