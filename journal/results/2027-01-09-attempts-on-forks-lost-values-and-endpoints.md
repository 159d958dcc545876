# Attempts on forks, lost values and endpoints

2027-01-09, on `a727cca`. A tester ran the clients for Go, Python and C against three real replicas, on four cores of a very busy machine.

**Found and mended.** [Three faults of a Python child](../bugs/a-python-child-hung-or-lost-files.md), and [slow failover after a slow spell](../bugs/a-slow-spell-slowed-failover.md).
Afterwards no child hung in 1,685 forks beside three connecting threads, nor in 200 just after a program's start. A quiet watch left a silent replica in 1.1 s.

**What held.**

- Python, in plain text and with TLS: a pool of four with 100 tasks, 40 forks and 20 subprocesses beside four writing threads and inside a lock, and a fork inside a watch. No read was stale, no add was lost or doubled, and the parent kept its lock.
- C, likewise: 30 children that add and close, and `daemon()` followed by closing every descriptor and another fork.
- Deletions just before and after a power cut reached paused followers, and followers that booted from the files of `00e228b`. A value that a restore took away stayed, marked as lost, through a further power cut.
- Watches went on through a rolling restart, 15 s without any replica, a renewal of the certificate, one endpoint of another authority, and one replica listed three times.
- New clients met ten lists of dead, silent and slow endpoints, four times in each language. All 120 first writes succeeded. On `00e228b`, Python and C often timed out where one was silent.
- All three clients call an untrusted group `certificate`.

**What is weaker than on `00e228b`.**

| | before | now |
| --- | --- | --- |
| Connections of a new client with nine endpoints, if it names them otherwise than the members do | 1 | 9 or 10 |
| The first call after a slow spell, in Python and C, if its replica is silent | 1 s | 4.4 s |
| Workers of a forked pool that run `on_lost` and a follower's callback | none | all |

A watch that has never been quiet for two seconds keeps the patience that it has learnt.

**Not tried.** Thousands of clients at once, replaced members, one name with many addresses, and steps of the clock beyond the project's own test.
