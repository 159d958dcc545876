# One costly writer shut out ordinary transactions

2027-01-06

**How it showed.** The tester who tried to break [the limit on a run of entries](a-burst-of-costly-writes-stopped-the-group.md) had one client send
transactions of 0.15 s, one after another. Three quarters of other clients' transactions of 100 small puts were refused as busy.

**Cause.** Whatever was ordered while a costly entry was being applied got only a ration, which is enough for a few keys. That was nearly always so.

**Fix.** An entry that is rationed because of its run may spend 1/256 of a share, which is half of what a run counts at all.

**Test.** `TestOrdinaryTransactionPassesBehindACostlyEntry`.

**Cost.** Each queued entry may do about 30,000 more units of work.
