# A cold key holds up only its own request

2027-01-10

**Problem.** After a power cut of nine cheap machines under `grid` at 2 GB, half of the load still failed two minutes later, though a disk reads the whole state in one.

**How we knew.** On separate machines a disk made 2,100 to 2,700 reads a second but gave only 22 to 28 MiB/s, and a batch waited 200 to 370 ms.

**Options.** Tune the ration, or take the disk off the state machine's path.

**Choice.** The second. A request waits at its origin, and the peers are told which chunks a write will need.

**Wrong guesses.** That history should be swept last. In young files it lies among the records, so that cost reads and saved none.
