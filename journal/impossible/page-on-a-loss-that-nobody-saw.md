# No alert can page on just those roll calls that lose writes

In run 1, Prometheus scrapes index 20. The power fails, and all disks return as they were. This blackout must page nobody.

In run 2, a client gets index 21 confirmed just after that scrape, and never calls again. The power fails, and all disks return as they were before that write. This loss should page.

Every disk, every clock and all of Prometheus's samples are the same in both. Only the client knows, and waiting does not make it call.
Both runs open an epoch whose record says that writes after index 20 may be lost.

If the client names its revision, `KeelhaulLostWrite` pages. If a scrape saw it, `KeelhaulRolledBack` does.
The expected failure is `TestKnownBugALossToOldDisksLooksLikeAnyBlackout`.
