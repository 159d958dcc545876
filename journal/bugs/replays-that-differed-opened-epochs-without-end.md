# Replays that always differed opened epochs without end

2027-01-09

**How it showed.** A review of the admitted limits listed it. If a bug or stuck memory made replicas replay one log to different states, one reset followed another.

**Cause.** Three replays that differ raise an alarm, and each epoch counted afresh. But all that such a reset does is to name one base and one log.

**Fix.** In an epoch that has had no seal, a replica that already replays from the base which the log names raises no alarm, and goes on replaying. It still joins a peer that is alarmed in that epoch,
so replicas that start from different checkpoints get their reset from any state (`divergence.go`).

**Test.** `TestReplaysThatAlwaysDifferOpenOneEpoch`, and the mutant `ve`. Only the simulator can cause the fault.

**Cost.** None. Nothing is served while the fault lasts, as before, since no state has a majority.
