# A starved replica said that it was ready

2027-01-09

**How it showed.** An independent tester starved one replica. It turned calls and watches away, while `/readyz` passed.

**Cause.** Readiness did not ask whether the replica lags.

**Fix.** `/readyz` fails while the replica lags half a second behind a majority, and its requests take over 0.11 s.

Another tester had once seen `/readyz` pass with five full disks of nine. We filled five under a load of puts. Writes went on for 7 s, and it rightly passed. All nine failed it 1.6 s after writes had stopped, before any had timed out.

**Test.** `TestAStarvedReplicaIsNotReady`.

**Cost.** A replica that catches up over a slow link is not ready meanwhile, though it still passes a few requests on.
