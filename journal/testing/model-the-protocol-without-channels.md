# The Spin model has no channels, so that it can try every run

2027-01-04

**Problem.** The simulator samples runs. A model checker can try them all, but only if the model is small. Channels of
messages would spend the whole budget on orderings that no rule can tell apart.

**How we knew.** Not recorded for channels. For convergence, by counting states: with 2 ballots and 1 entry, the first
model that passed had 12.9 million.

**Options.** Channels, or one set of everything that was ever sent. For convergence: keep every entry, at 12.9 million
states; or delete entries that are nobody's head, and flags that can no longer matter, at 1.2 million. The code's
stricter rules for appending and for a voter's mark then made that 0.33 million.

**Choice.** No channels, and garbage collection. Every decision is a function of votes, so the model keeps the set of
all votes ever sent, and lets any step read it. That models loss, delay, reordering and duplication at once. The model
found two flaws in the protocol.

**Wrong guesses.** Three, told below: our first property for resets was too weak, our first rule for evicting a voter
broke closure, and `pan` reports no errors when it runs out of memory.

## What else is left out

Certificates went the same way as channels. In the safety model every ballot exists from the start, and any replica may
be a candidate for it.

From arbitrary states, runs differ mostly in entries that nobody can read again, which is why garbage collection helps.
It could hide a bug, so the smallest bound was also run once without it. That bound passes either way (264,033 states
against 39,959).

## Two flaws in the protocol

Both are now mutants.

- *Young founders.* C promises ballot (e, 1), which an ordinary election wins. C loses its mark, and its new incarnation
  C' promises the older reset ballot (e, 0). That reset commits and serves. Then the log of (e, 1) returns and outranks
  it, and the epoch falls. Counting seats had brought back the very bug that incarnations prevent. Now a reset's
  founders are only the incarnations whose votes certified its ballot.
- *A leader that is no voter.* A replica with no mark may be a candidate for a reset, and wins an ordinary election if
  the reason for the reset goes away. That leader admitted only other replicas, so the group stayed one voter short for
  as long as it led. We saw this while matching the model to the code, and Spin confirmed it.

## One limit

Two rounds of answers do not rule out a false reason for a reset, if three faults, each on a minority, fit inside the
two rounds. That is why a reset's candidate still opens an ordinary ballot when it can.

## The wrong guesses

- The first property for resets was "no fork within an epoch", which says nothing when the epoch falls. It is now "only
  a later reset, with a higher epoch, may drop a commit". That property found the young founders.
- The model first evicted a voter on any committed entry after its admission that omitted it. That broke closure, the
  rule that a group which has converged stays so: the voter could count an old entry after the group had settled. The
  code also requires the log's tip to agree, and needs no position.
- `pan` exits with 0 and prints "errors: 0" when it runs out of memory. `spec/check` reads its output instead. We cut
  the memory and the depth to see both cases fail.

**Since then.** The model also [checks boots and old disks](the-model-checks-boots-and-old-disks.md).
