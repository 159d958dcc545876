# The Spin model: what to leave out, and what it found

**The problem.** The simulator samples runs; a model can try them all, but only if it is small. Channels of
messages would spend the whole budget on orderings that no rule can tell apart.

**No channels.** Every decision is a function of words, so the model keeps the set of all that was ever said and lets
any step read it. That is loss, delay, reordering and duplication at once. Certificates went the same way: in the
safety model every ballot exists from the start and anyone may stand for it.

**Convergence needed garbage collection.** From arbitrary states, runs differ mostly in entries that nobody can read
again. With 2 ballots and 1 entry the first model that passed had 12.9 million states. Deleting entries that are nobody's
head, and flags that can no longer matter, made it 1.2 million; the code's stricter rules for appending and for a
voter's mark then made it 0.33 million. The collector could hide a bug, so the smallest bound was also run once
without it: it passes either way (264,033 states against 39,959).

**It found two flaws in the protocol.** Both are now mutants.
- *Young founders.* C promises ballot (e, 1), which an ordinary election wins. C loses its mark, and C' promises the
  older reset ballot (e, 0). That reset commits and serves. Then the log of (e, 1) returns, outranks it, and the epoch
  falls. Counting seats had brought back the very bug that incarnations cure. Now a reset's founders are only the
  incarnations on whose word its ballot was certified.
- *A leader that is no voter.* A blank replica may stand for a reset, and wins an ordinary election if the grounds go
  away. It admitted only others, so the group stayed one voter short for as long as it led. This one was seen while
  matching the model to the code, and Spin confirmed it.

**And one limit.** Two rounds of answers do not rule out false grounds if three faults, each on a minority, fit inside
the two rounds. That is why a reset's candidate still opens an ordinary ballot when it can.

**Wrong guesses.**
- The first property for resets was "no fork within an epoch", which says nothing when the epoch falls. It is now
  "only a later reset, with a higher epoch, may drop a commit", and it was this that found the young founders.
- The model first evicted a voter on any committed entry after its admission that omitted it. That broke closure: it
  could count an old entry after the group had settled. The code asks the tip to agree, and needs no position.
- `pan` exits with 0 and prints "errors: 0" when it runs out of memory. `spec/check` reads its output instead; we
  cut the memory and the depth to see both cases fail.
