# A load of aged files was taken for a hang, again and again

2027-01-10

**How it showed.** In [an hour of load and faults](../results/2027-01-10-past-the-tested-sizes.md) at 2 GB, on disks of 40 MiB/s. One replica with damaged files had to load a whole checkpoint.
Its supervisor killed the worker 13 to 17 s into that load, 25 times, and it never served again. Its files grew until the disk was full. A majority in that state would have been down for good.

**Cause.** A load reads all the patches first, and then their chunks. It told the watchdog of progress only for chunks. Aged files have gigabytes of patches, so the first pass took longer than the supervisor ever waits.
No earlier test had loaded a whole checkpoint from files that were aged, slow and not in the page cache. An ordinary start goes by its savepoint.

**Fix.** Each patch counts as progress too.

**Test.** `TestLoadTellsOfItsProgressWhileItReadsPatches`. The same replica then loaded its files in 110 s, and served.

**Wrong guess.** That the kernel or the supervisor had killed it for its memory. The log says only `exit=killed`. But each worker lived a second longer than the last, as the supervisor's patience grows.
