# The shape of the core

**Problem.** We aimed at a protocol of 3,000 lines, to be read in one sitting. It had 5,237, and 186 methods on one type. The roster was
in `leader.go` and `commit.go`, splits were in `seal.go`, and the type that held the mark also held a timer for listening and the log's garbage.

**What we considered.**

- *Delete something.* The hub, the asking for late batches and the pursuit of one checkpoint are 330 lines that safety does not need. Each
  was bought by a measured collapse or a quarter of the CPU ([50](50-hub.md), [75](75-late-is-not-lost.md), [49](49-pursuit.md)), so they stay.
- *Packages for election, log and reset.* Nearly every rule reads three or four parts: whether to stand depends on the log, the shelf, the
  verdict and the detector. Packages would have turned those reads into interfaces or copies, and a copy is one more thing that can rot.
- *A file for each word of the design, with its state beside its rules.* We did that.

**How.** In two commits. The first only moved and split functions, and the traces of 240 seeds stayed the same line for line, which
made it safe to take apart conditions that we no longer fully remembered. The second moved fields. The simulator finds
fields by reflection, so 52 of those seeds, which scramble memory, then took other courses.

**Result.** The core is longer, not shorter: names and comments cost lines. `doc.go` lists it as the path of a request, then
who leads, then repair, and last what may be skipped. A test now fails if a document cites a function that has moved.

**Wrong guess.** We expected our own reading to find bugs. It found none; a stranger who tried to [break each comment](97-nobody-to-spare.md) found nine.
