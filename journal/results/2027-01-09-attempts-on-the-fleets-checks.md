# Attempts on the fleet's checks

2027-01-09

An independent tester, a model, tried to make [`keelhaul bench --mix fleet`](../testing/play-a-fleet-with-real-connections.md) pass a bad run, fail a good one, or print a false figure.
The group was three replicas with certificates, on a very busy machine. A fleet had 60 to 300 controllers with their own rights. Each case ran once, for 3 to 25 s.

| what happened | outcome |
| --- | --- |
| 47 acknowledged reports were deleted from outside, shortly before the end. The run passed, since it reads only about one report in three. | Mended: every report is read back. `TestAFleetMissesReportsThatVanishAfterItsLastRead` |
| With `--lease-ttl 5s`, a sound group was shown to lose 122 leases, since controllers renew every 10 s. `--retry-after` and `--hedge-after` did nothing. | They are refused. `TestAFleetRefusesFlagsThatWouldMislead` |
| When the command was killed with SIGKILL, its two processes ran on. | Open. They have the same `--duration`. |

**Failed, as they should.** From outside: a controller's key deleted or overwritten, its lease revoked, the signal deleted or overwritten, and reports deleted in the middle of a run. So did a run that lost one of its processes, and six wrong sets of flags.

**Passed, with figures that fit the fault.** One replica killed, with three processes; all paused for 7 s, with two; all killed; all wiped, which showed 60 leases lost and a new epoch.
When the load itself was paused for 42 s, it showed 60 leases lost, and said that it had run that late.

**Own rights in the other mixes.** `grid`, and `writes` and `reads` through our own client, `reads` through etcd's API, and as few as three connections: no request failed while a replica was paused for 2 s. Nor did any when all connections broke at once.
