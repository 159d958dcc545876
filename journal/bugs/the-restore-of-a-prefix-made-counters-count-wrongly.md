# The restore of a prefix made counters count wrongly

2027-01-09

**How it showed.** A tester moved a prefix to another group with `restore --prefix`. The controller went on from `last_sequence`, and a total of 55 became 110. Put back in its own group, it became 15.
Another saw "created 0 keys, changed 0 and deleted 0" for keys with a lease that were not restored, and for a prefix that matched nothing.

**Cause.** The command wrote counters and left their producers. Its report counted only what it had done.

**Fix.** It changes nothing if a key to put back holds a whole number and any producer differs from the backup's. Such a key is written only if nobody has written it since that check.
It names each key that it leaves, and fails for a prefix that no key has.

We could not take the producers along: the group does not record which keys each adds to, one may add inside and outside the prefix, and no ordinary write sets a sequence back.
A producer's last answer would prove some keys to be counters, but not the others to be none.

**Test.** `TestACounterDoesNotGoBackWithoutItsProducers`, `TestAReadingThatOvertakesTheRestoreOfItsCounterStays` and `TestRestoreOfAPrefix`.

**Cost.** In a group whose producers are at work, setpoints that are whole numbers need `--not-counters`.
