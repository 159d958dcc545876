# A loss to old disks paged nobody

2027-01-09

**How it showed.** A review of the known faults found it. A majority of old disks ends in a roll call's epoch, which must not page, since every blackout has one.

**Cause.** The alerts asked only the replicas, which cannot tell the two apart. But Prometheus is a witness too.

**Fix.** Replicas export the confirmed index, and the bounds of the latest roll calls' gaps. `KeelhaulRolledBack` pages if the last index that was scraped lies in a gap.
A harmless blackout keeps every confirmed index, so it cannot. [A loss of only what came after the last scrape](../impossible/page-on-a-loss-that-nobody-saw.md) is left.

**Test.** `TestMetricsShowThatARollCallLacksAConfirmedIndex`, and a case in `deploy/alerts_test.yml`.
