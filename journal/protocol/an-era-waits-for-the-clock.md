# An era that would be ahead of the clock waits for its second

2027-01-05

**Problem.** An epoch was used twice, with every clock sane. A new era is the last era plus one, or the clock's second
if that is more, and a reset's era is its epoch. When all trace of the last era is gone, only the clock is left, and two
things let it repeat an epoch. First, resets can come every third of a second, so eras **ran ahead of the clock**.
Second, a replica with nothing on its disk listened for a second before it took part, but a replica with **old data and
no mark** did not.

**How we knew.** From [simulated groups of one replica](../testing/simulate-small-groups.md). An outside check saw the
first cause on real processes, minutes after a seed did. Eight resets and a wipe took the epoch down by four. Nine
resets in a second and a half ran ahead of the clock, and a group that was then wiped started from below them.

**Options.** (1) Open an era only when its second has passed. That would slow every reset. (2) Count eras in
milliseconds. That would need no wait at all, but would change what every epoch means and where the horizon lies. (3)
Make only an era that would be ahead of the clock wait. The first two were not built.

**Choice.** The third. An era waits a second at most, since a stopped clock never gets there, and that is enough for
eras never to gain on the clock. A replica with old data and no mark now also listens for a second, unless it hears a
leader.

**Wrong guesses.** Not recorded.

## Cost

Resets come at most once a second, and a majority that loses only its marks is back a second later.

The reset after a counter overflows is as quick as it was. In that case a voter's mark is only beyond the horizon, and
still lies beside the entry that it names, which shows that nothing has been forgotten.
