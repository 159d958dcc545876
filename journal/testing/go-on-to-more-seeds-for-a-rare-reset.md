# The gate goes on to more seeds if a rare kind of reset has not come up

2027-01-10

**Problem.** Any 3,000 seeds must reach every kind of repair and reset. The gate's second set follows from a hash of the code, so each change draws it anew, and a rare kind can be missed by chance.

**How we knew.** The 3,200 seeds from 12979140780000 all held, but none reached `salvaged-part`, so the gate would have failed.

**Options.** Edit the simulator so that it reaches that kind more often, which also draws other seeds. Demand the kinds of the fixed seeds alone. Or run the same seeds, and then those that follow until every kind has come up.

**Choice.** The last, for at most 9,600 seeds in all. No seed is dropped, each must hold, and a kind that cannot be reached still fails the gate. The fixed 3,000 must reach every kind by themselves, as before.
The second set no longer fails for a kind that has only become rarer. A plot that aims at `salvaged-part` would be the better cure, and has not been written.

**Wrong guesses.** That 3,000 seeds are enough for any draw.

**Since then.** [Each rare kind has a plot](aim-a-plot-at-each-rare-reset.md), and the gate no longer goes on.
