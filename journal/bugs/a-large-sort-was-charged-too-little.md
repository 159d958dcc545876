# A large sort was charged too little

2027-01-06

**How it showed.** We timed each kind of request at its largest, on 1.8 million small keys. A range with a limit of 500,000, sorted by revision, held
the state machine for 14 s on a busy machine, where others at the limit of work took 2 to 5.

**Cause.** Every comparison was charged alike, but in a large sort most of them miss the processor's caches.

**Fix.** The passes of a sort beyond 16,384 keys are charged two more units for each key.

**Test.** `TestSortThatOutgrowsTheCachesIsChargedMore`.

**Cost.** A sort of more than about a million keys is refused.
