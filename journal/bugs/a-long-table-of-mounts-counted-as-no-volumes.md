# A long table of mounts counted as no volumes

2027-01-09

**How it showed.** A tester made 8,219 unrelated mounts beside three replicas, and then booted them before their volumes. They opened an epoch without their key.

**Cause.** The library read only 1 MiB of `/proc/self/mountinfo`, and its error was dropped. So each replica recorded that it had no volume.

**Fix.** The whole table is read. Only the first five fields of a line are parsed, since the library also refuses a table in which any file system has a space in its options.
A replica that cannot read the table leaves its record alone, and does not start.

**Test.** `TestAVolumeIsKnownAmongThousandsOfMounts` and `TestATableOfMountsThatCannotBeReadIsNotTakenForNoVolumes`.

**Cost.** On Linux a replica needs `/proc`.
