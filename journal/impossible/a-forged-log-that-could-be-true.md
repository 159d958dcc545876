# A forged log that could be true must be believed

2027-01-09

A replica [refuses a log](../bugs/one-forged-ballot-undid-a-sealed-write.md) that a seal refutes, or that a majority of voters can do without. Two forgeries are left. Each needs a majority's signatures,
so it takes the group's secret, and no accident makes one.

## A later epoch, after a blackout

- **Run 1.** A and B hold a sealed write *w*. All three lose power. C's disk is forged to show a lossy reset that gave *w* up, and an epoch after it.
- **Run 2.** A and B hold *w*. A is cut off, B is wiped, and an order lets B and C go on without *w*. They confirm a write *v*. All three lose power, and B boots on its disk from before the wipe.

The forger can copy C's disk of run 2, so the three disks are the same in both. Run 1 must keep *w*. Run 2 must keep *v*, and not go back to a lower epoch.
Every seat is present and has said all that it knows, so waiting brings nothing, and the group must converge unaided. It takes C's log, opens an epoch, and A and B set *w* aside.

`TestKnownBugAForgedEpochIsBelievedAfterABlackout` is run 1.

## A further entry

- **Run 1.** C's log is forged to end in one more entry of the present leader's, which deletes a key. The leader A is wiped.
- **Run 2.** A client sent that deletion. A and C stored it, and confirmed it. A is wiped before B hears of it.

Again all bytes are the same. Run 1 must keep the key, and run 2 must not. A key for each seat that only it can sign with would not help where C is the leader.
