# A ticket came back with the image of a container

2027-01-09

**How it showed.** A review of [the fix for the first epoch](the-first-epoch-can-open-twice.md) found it. If an image has the default run directory, and is put back within ten minutes of `init`, epoch 1 opens again in silence.

**Cause.** A ticket was judged by its time of modification, which a copy keeps.

**Fix.** Its time of change must be the same too. No program can set that, so a copy that keeps the first is void.

**What is left.** A copy that keeps neither time passes, and so does a snapshot of a whole file system or machine, which keeps both. A seat that first ran where it could not see its ticket can still spend that later, and the epoch then falls to 1.
To bind the ticket to the mark's inode would narrow that, but a `chown` after `init` would then cost a group its first epoch. We did not build it.

**Test.** `TestATicketThatComesBackWithAnImageOpensNoEpochAgain`. [A later fix](epoch-1-opened-twice-in-silence.md) made the rest loud. `TestKnownBugRevisionsBeginAgainOnAMachineThatGoesBackWithItsTicket` is expected to fail.

**Cost.** None.

**No tickets at all,** weighed on 2027-01-10, would end what is left: every group would begin on the timeline, at a revision of 13 digits or more. But programs and scripts that are tried on a new group expect etcd's first revision, as the manual promises.
Nothing narrower helps. A machine that goes back with its memory has the same ticket, boot and clocks as at its first start. That case is announced, and lasts for ten minutes after `init`, so we kept the promise.
