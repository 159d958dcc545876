# An epoch ends in four random digits

2027-01-08

**Problem.** A majority of old or empty disks could still lose writes in silence. An epoch was a function of the disks and the clocks, so the same disks and the same readings gave the same epoch.
A machine with no battery for its clock reads the same at every boot.

**How we knew.** [The rule for eras that are ahead](an-era-that-is-ahead-moves-with-the-clock.md) left it as a known bug. A new story boots twice on the same disks and clocks: unset, saved on the disk, or 30 s behind the epoch.

**Options.** Only chance can tell two such boots apart. Only the last was built.

1. *Wait until the clocks are set.* A group without a source of time would never serve, and a clock that was saved on the disk looks set.
2. *Add random seconds when the era is ahead of the clocks.* For the same odds each blackout would add over an hour to the lead, and so make later epochs fall. It also misses the saved clock, which is never behind its own disk.
3. *Count eras in smaller units.* Every rule on clocks and horizons would change.
4. *Leave eras as they are, and append digits of the ballot's nonce to the epoch.*

**Choice.** The fourth. Epochs of different eras rank as before, so no rule on when an era opens changes. Four digits make 14, which a program that prints floats as Lua does [still gets right](revisions-keep-to-14-digits.md).
Six would have given odds of a million to one.

**Wrong guesses.** The earlier page rejected a random number since "each would add to the lead". That holds only if it is added to the seconds.

## What cannot be mended

Two such boots open different epochs, 9,999 times in 10,000. But the second is the lower half of the time, and gives out the same revisions again.
Nothing that a replica holds shows which boot is the second, so no rule can put it higher. A client that compares epochs sees the change, and Keelhaul's also brings its seal.

## Cost

Epochs are longer to read. A heartbeat is one byte longer for each state that it names. Epochs of format 2 stay as they are, and are told by their length. Mutant `ce` is the old rule.
