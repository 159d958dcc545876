# A machine that goes back without a trace keeps its vote

2027-01-09

A process that is resumed from a snapshot [notices the time that it has missed](../bugs/a-resumed-machine-hid-a-write.md). These two cases leave nothing to notice.

## One machine, whose process starts afterwards

- **Run 1.** F to I are cut off. A to E confirm a write. E's process is killed, and its disks and its run directory are put back to before the write, with no boot. A to D are cut off, F to I return, and E starts.
- **Run 2.** The same, but no write was sent, and nothing is put back.

E to I have the same memory, files and clocks in both. In run 1 they must wait for A to D. In run 2 there was only a partition and a killed process, and they must serve in the same epoch, as any five do.
To wait in both would end the loss. But a majority would then no longer survive the crash of a process, which is the first thing that the service promises.

When a holder returns with its seal, that [opens an epoch](../bugs/proof-of-a-rollback-came-too-late.md). `TestKnownBugMachineRestoredWithItsMemoryHidesAWrite` is run 1.

## All machines, or the same forgery on all

- **Run 1.** Every machine is put back to before a write, with its memory and its clocks. Or every replica's memory, log and mark are replaced by those of another history.
- **Run 2.** That moment, or that history, is simply the present.

No replica has a bit that differs. Run 2 is a sound group, which must serve and must open no epoch, so neither waiting nor announcing is open to it. Only a client can know better, and the seal that Keelhaul's client presents does open an epoch.

`TestKnownBugAllMachinesGoBackTogetherInSilence` is run 1.
