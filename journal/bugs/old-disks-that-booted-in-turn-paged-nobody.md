# Old disks that booted in turn paged nobody

2027-01-09

**How it showed.** An independent tester of the operator's tools had Prometheus record 20 writes, and booted a majority on old disks, 12 s apart. The writes were lost, and `KeelhaulRolledBack` did not fire. Nor did it if a replica that had missed the writes stayed up.

**Cause.** The rule compared with the last index that was scraped. Replicas that waited for the roll call showed their older one.

**Fix.** Only replicas that serve count. Our first fix took the highest index of seven days, and an independent tester saw that page for a group that had been made anew.

**Test.** The jobs `keelhaul-slow` and `keelhaul-anew` in `deploy/alerts_test.yml`.

**Cost.** None.
