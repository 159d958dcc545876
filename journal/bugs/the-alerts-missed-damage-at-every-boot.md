# The alerts missed damage at every boot

2027-01-08

**How it showed.** An independent tester booted a replica eight times on garbage, two hours apart, and gave promtool its real metrics. No alert fired in 16 hours.

**Cause.** Prometheus sees a counter's restart only as a fall. A process that finds its damage before its first scrape, as much each time, shows a constant.
The same held for changes of leader, and for the uptime of a process that is the same age at every scrape.

**Fix.** The rules multiply such counters by 0 while a process is under two minutes old, so every restart is a fall and every first count a rise. A lost mark counts as damage.
A process that stays that young for a quarter of an hour raises `KeelhaulRestarting`. `KeelhaulLostWrite` cannot wait two minutes, so it takes any count in a young process.

**Test.** The cases of what is counted before the first scrape, in `deploy/alerts_test.yml`.

**Cost.** Prometheus must scrape and evaluate at least once a minute.
