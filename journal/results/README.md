# Results

These pages have every recorded run in full, failed runs included. [PROMISES.md](../../docs/PROMISES.md) and
[PERFORMANCE.md](../../docs/PERFORMANCE.md) take their rows from here. A page is dated by the commit that it
measured, and the newest come first. A new run gets a new page, and replaces its rows in those tables.

Three pages sum up the runs until `ad3443f`: [the 77 promises](2027-01-07-the-77-promises.md), [speed](2027-01-07-speed-in-summary.md) and [healing](2027-01-07-healing-in-summary.md).

| date | page | commit | outcome |
| --- | --- | --- | --- |
| | **The promises** | | |
| 2027-01-09 | [The 134 promises](2027-01-09-the-134-promises.md) | `3aab954` | 106 held, **24 were broken,** and 4 were not checked |
| 2027-01-10 | [Attempts on stale copies, guests and watches](2027-01-10-attempts-on-stale-copies-guests-and-watches.md) | `5b4cda74` | **Three ways to lose writes by volumes, one of them new;** two ways to disturb a lock |
| 2027-01-10 | [Attempts on locks in the state machine](2027-01-10-attempts-on-locks-in-the-state-machine.md) | `c833b90f` | One holder in 4,392 holds; **three regressions, of which two could block a lock** |
| 2027-01-10 | [Attempts on signed mirrors, room and reserves](2027-01-10-attempts-on-signed-mirrors-room-and-reserves.md) | `9fe1beed` | **A restore by a name of two sites replaced the wrong one;** six smaller finds |
| 2027-01-10 | [Attempts on warming and damaged chunks](2027-01-10-attempts-on-warming-and-damaged-chunks.md) | `4f50cfb5` | No loss in a million puts; **two causes of a minute without service after a power cut** |
| 2027-01-10 | [Five finds in the clients and gateways](2027-01-10-five-finds-in-the-clients-and-gateways.md) | `4f50cfb5` | **Costly reads, and watches that end, cost others their locks** |
| 2027-01-10 | [Five finds in the operator's tools](2027-01-10-five-finds-in-the-operators-tools.md) | `4f50cfb5` | **`revert` and `restore --prefix` could leave a mistake, and exit 0** |
| 2027-01-10 | [Attempts on echoes, refusals and orderly stops](2027-01-10-attempts-on-echoes-refusals-and-orderly-stops.md) | `6d16fe9c` | No wrong outcome in 3,042,467 writes; **three changed tests are weaker** |
| 2027-01-10 | [The main job and the reproductions, after format 8](2027-01-10-the-main-job-and-the-reproductions-after-format-8.md) | `34fb588a` | None of 3,000,381 requests failed or was wrong |
| 2027-01-10 | [A second tester's attempts on revert, restore and renewals](2027-01-10-attempts-to-break-the-second-fixes-to-tools-and-renewals.md) | `521a31ad` | Three more ways past the guard on counters; no wrong key in `revert`, and no overlap in 1,643 holds |
| 2027-01-10 | [A second tester's attempts on the mended gateways and locks](2027-01-10-attempts-to-break-the-proof-of-a-client.md) | `521a31ad` | **A cancelled native write landed late,** and two blackouts named a refused key; 1,196 writes held |
| 2027-01-10 | [Attempts on format 8 and its state machine](2027-01-10-attempts-to-break-format-8-and-the-mended-state.md) | `e392a72d` | No loss or wrong count, and earlier disks opened whole; **a restore forgot that a producer was retired** |
| 2027-01-10 | [Attempts to break the fixes to gateways, locks and clients](2027-01-10-attempts-to-break-the-slices-and-the-mended-locks.md) | `77943778` | **The slices let a long write land after its client had gone,** and a second blackout named a waiter |
| 2027-01-10 | [A tester tries the mended tools for a disaster](2027-01-10-attempts-to-break-the-mended-tools-for-a-disaster.md) | `eacb0a1b` | **A fix had stopped the mirror's cuts,** and `revert` brought back a large lease's keys; no wrong cut at 242 times |
| 2027-01-10 | [Attempts on the core, with a record of clients' requests](2027-01-10-two-finds-in-the-core.md) | `b4ced4d7` | No loss or wrong value in 355,047 records; **small reads kept a restarted group slow for minutes** |
| 2027-01-10 | [Attempts on the clients, over thin and far links](2027-01-10-six-finds-in-the-clients-and-gateways.md) | `b4ced4d7` | **Python and C lost leases on a path that slowed down;** two wrong answers and three hangs |
| 2027-01-10 | [Attempts on the operator's tools](2027-01-10-eight-finds-in-the-operators-tools.md) | `b4ced4d7` | **`restore --dir` replaced another group,** and seven smaller finds; no fault lost a confirmed write |
| 2027-01-10 | [Attempts on leases, connections and broadcasts](2027-01-10-attempts-on-leases-connections-and-broadcasts.md) | `32098cb` | No wrong answer. **Two faults in what watches are charged, mended** |
| 2027-01-10 | [A review of the changed tests](2027-01-10-a-review-of-the-changed-tests.md) | `1ab0bc8` | Three tests were weak, and are mended; four remainders have a fix |
| 2027-01-09 | [Attempts on landmarks](2027-01-09-attempts-on-landmarks.md) | `a727cca` | **Two losses and two falling stamps, mended** |
| 2027-01-09 | [Attempts on late volumes](2027-01-09-attempts-on-late-volumes.md) | `a3a60bb` | **Four losses mended, and one open** |
| 2027-01-09 | [Attempts to break the fourth fixes to the core](2027-01-09-attempts-to-break-the-fourth-fixes-to-the-core.md) | `4cfc60f` | **Three regressions, of which two lost writes** |
| 2027-01-09 | [Attempts to break the second fixes to the front end](2027-01-09-attempts-to-break-the-second-fixes-to-the-front-end.md) | `8c5499d` | No fault, but most of the fixes were only read |
| 2027-01-09 | [Attempts to break the third fixes to locks and tools](2027-01-09-attempts-to-break-the-third-fixes-to-locks-and-tools.md) | `4cfc60f` | **Four regressions, and one fix that was not whole** |
| 2027-01-09 | [A third test of the core](2027-01-09-a-third-test-of-the-core.md) | `3aab954` | No wrong answer in 463,263 calls. **Aimed tests found four losses beside late volumes** |
| 2027-01-09 | [A third test of the clients](2027-01-09-a-third-test-of-the-clients.md) | `3aab954` | **Nine faults; one gave an election two leaders** |
| 2027-01-09 | [A third test of the operator's tools](2027-01-09-a-third-test-of-the-operators-tools.md) | `3aab954` | No wrong answer in 155,547 calls. **Ten faults, of which none loses data** |
| 2027-01-09 | [An independent test of the operator's tools](2027-01-09-an-independent-test-of-the-tools.md) | `21e03fb` | 196 changes of members lost nothing. **Twelve faults were found by aim** |
| 2027-01-09 | [An independent test of the core](2027-01-09-an-independent-test-of-the-core.md) | `21e03fb` | No wrong answer in 656,415 calls. **Aimed tests found two losses after changes of members, and two faults in the timing of leases** |
| 2027-01-09 | [An independent test of the clients](2027-01-09-an-independent-test-of-the-clients.md) | `21e03fb` | **Eight faults; two lose a controller's readings** |
| 2027-01-09 | [Attempts to break the fixes of the tools](2027-01-09-attempts-to-break-the-fixes-of-the-tools.md) | `a461254` | **Five faults, of which the fixes caused two** |
| 2027-01-09 | [Attempts to break the fixes of the core](2027-01-09-attempts-to-break-the-fixes-of-the-core.md) | from `58b0587` | **Six faults, of which the fixes caused three** |
| 2027-01-09 | [Attempts to break the fixes of locks and clients](2027-01-09-attempts-to-break-the-fixes-of-locks-and-clients.md) | up to `01a998d` | **Six faults, of which the fixes caused four** |
| 2027-01-08 | [The check of what ships](2027-01-08-the-check-of-what-ships.md) | from `3b33526` | No loss or wrong answer. **Healing took 30.3 s at full size,** and one change of members falsely reported a failure |
| 2027-01-08 | [The 86 promises in full](2027-01-08-the-86-promises.md) | | |
| 2027-01-08 | [The check of the new clients, and of aged states](2027-01-08-the-check-of-the-new-clients-and-aged-states.md) | `77db88b` to `35ef7b3` | No loss or wrong answer, in 6,649 blind injections too. **Two of those did not heal,** and two runs on starved cores failed on time |
| 2027-01-08 | [The fast paths together](2027-01-08-the-fast-paths-together.md) | `ef793ad` | p99 fell from 219 ms to 83. **The targets were missed, and CI failed** |
| 2027-01-08 | [Attempts to break the fast paths and cold starts](2027-01-08-attempts-to-break-the-fast-paths.md) | from `dee0d8e` | No loss. **A flip during a read misled Keelhaul's own client,** and two runs on starved cores healed late |
| 2027-01-08 | [The check after `go-on`](2027-01-08-the-check-after-go-on.md) | `2ae5cef`, `776f9d9` | No new loss or wrong answer, at a small size. **Two known limits showed, and two judges were wrong** |
| 2027-01-08 | [Attempts to break the five rules](2027-01-08-attempts-to-break-the-five-rules.md) | `7ef0301`, `5a52b92` | 363 random blackouts held. **Five faults were found by aim,** two of them giving a lock two holders |
| 2027-01-08 | [The changed tests, read by somebody else](2027-01-08-the-changed-tests.md) | after `ad3443f` | **Four had become less strict,** and are restored. One hides a cost on thin links |
| 2027-01-07 | [The final check](2027-01-07-the-final-check.md) | `dcfe802`, `d2311e2` | **41 of 77 promises are broken,** counting every admitted limit. At full size no answer was wrong, and a reset stalled writes for 19 s |
| 2027-01-07 | [The check after the last fixes](2027-01-07-the-check-after-the-last-fixes.md) | `f1ab0d1` | **41 of 77 promises were broken,** counting every admitted limit. The run at full size failed twice, and passed after a fix |
| 2027-01-07 | [The last check of the promises, with a run at full size](2027-01-07-the-last-check.md) | `72c5e5f` | **41 of 77 promises were broken,** counting every admitted limit |
| 2027-01-06 | [The promises again, and more seeds](2027-01-06-the-fourth-check.md) | `46c60f9` | **37 of 77 promises were broken,** counting every admitted limit |
| 2027-01-06 | [The promises, blind injections under load, and the largest requests](2027-01-06-the-third-check.md) | `8933052` | **38 of 77 promises were broken,** counting every admitted limit |
| 2027-01-06 | [The promises, after independent testers' finds](2027-01-06-the-second-check.md) | `80bf409` | **34 of 77 promises were broken,** counting every admitted limit |
| 2027-01-06 | [The promises and the benchmark, after the fixes](2027-01-06-after-the-fixes.md) | `405de1d`, `f59060d` | **30 of 77 promises were broken** |
| 2027-01-05 | [The promises at full size, before the last fixes](2027-01-05-promises-at-full-size.md) | `abd84cb` to `a9df791` | A summary of the runs below, with their method and misses |
| 2027-01-05 | [The judges and the benchmark, after the fixes and the reshape](2027-01-05-after-the-reshape.md) | `b1c65f5`, `103b8ff` | No wrong answer. **One replica stayed down for want of a service manager** |
| 2027-01-05 | [200,000 seeds with boots and old disks](2027-01-05-seeds-with-boots.md) | `442174e` | All held. **The four campaigns before found four bugs** |
| 2027-01-05 | [Power cuts and an old disk, on nine machines](2027-01-05-power-cuts.md) | `a9df791` | No wrong answer. **The 30 s were missed in 6 of 13 runs** |
| 2027-01-05 | [Corruption, partitions and an old disk, on one machine](2027-01-05-witness-on-one-machine.md) | `2cc31eb` | Four runs passed. **The old disk gave wrong answers** |
| 2027-01-05 | [A million seeds in the simulator](2027-01-05-simulator.md) | `2cc31eb` | All held |
| 2027-01-05 | [The second audit](2027-01-05-second-audit.md) | `1dc636c` | **One fault took 56 s.** On one machine it found three safety bugs |
| 2027-01-04 | [The first audit, its earlier runs, and small groups](2027-01-04-first-audit.md) | `abd84cb` and earlier | **Two checks failed**, as did all earlier runs. Small groups gave wrong answers |
| | **Healing** | | |
| 2027-01-06 | [Resets and refills under load](2027-01-06-resets-and-refills.md) | `bcd4f00` and after | Retries starved a reset, which is mended. **With a damaged survivor it took 42 and 52 s.** Memory kept its bound, and **one refill took 30.1 s** |
| 2027-01-04 | [On nine machines](2027-01-04-healing-on-nine-machines.md) | `abd84cb` and later | 6 to 27 s, **but for one fault** |
| 2027-01-04 | [On one machine and one disk](2027-01-04-healing-on-one-machine.md) | `40fcb6f` to `abd84cb` | **Often over 30 s** when a minority is hit again and again |
| 2027-01-04 | [Flipped bits, and injections into memory](2027-01-04-flipped-bits-and-injections.md) | `93c621c` | No wrong answer, and nothing stayed stuck |
| 2027-01-04 | [An hour of random faults](2027-01-04-an-hour-of-faults.md) | `40fcb6f` | **Four of 89 faults took over 30 s** |
| | **Performance** | | |
| 2027-01-10 | [Figures of earlier builds](2027-01-10-figures-of-earlier-builds.md) | `29265a2` and later | The last figures on healing, wear, mirrors and each kind of request; **many targets were missed** |
| 2027-01-08 | [The main job, before and after the five rules](2027-01-08-the-main-job-after-the-five-rules.md) | `776f9d9` | None failed at 50,000 ops/s without caps, and no cost showed |
| 2027-01-05 | [Against etcd and the baseline](2027-01-05-against-etcd.md) | `1dc636c`, `2cc31eb` | About six times etcd on `grid`. **Five targets were missed** |
| 2027-01-04 | [On nine machines, with and without faults](2027-01-04-speed-on-nine-machines.md) | `2ac3258` to `abd84cb` | **The target for the p99 was missed** |
| 2027-01-04 | [Twelve regions](2027-01-04-twelve-regions.md) | `2a63619`, `aa08c8e` | **The first run on 120 machines failed**; an easier second run passed |
| 2027-01-04 | [Overloads and waves](2027-01-04-overloads.md) | `410e5f9` | 80% of the peak was served, **except on four cores** |
| 2027-01-04 | [How cost grows](2027-01-04-growth.md) | `76e8d5e` | **Requests failed at 8 GB, and small states missed the bound on memory** |
| 2027-01-04 | [A refill on substation links](2027-01-04-refill-on-slow-links.md) | `aec6562` | 403 s. **The bound on memory was just missed** |
| 2027-01-08 | [Nine separate cheap machines](2027-01-08-nine-separate-cheap-machines.md) | from `d123e5f` | **At 50,000 ops/s, 0%, 0% and 6% fail, and p99 is 400 ms at best.** `ad3443f` fails 80% |
| 2027-01-08 | [The peak against etcd](2027-01-08-the-peak-against-etcd.md) | `0bb2b72` | 7.7, 4.4 and 7.1 times. **The first two missed their aims** |
| 2027-01-08 | [A full minute against `ad3443f`](2027-01-08-a-full-minute-against-ad3443f.md) | `793ef25` | p99 of 70 to 91 ms against 274; **the targets for it and for CPU were missed** |
| 2027-01-08 | [The last measurement](2027-01-08-the-last-measurement.md) | `29265a2`, `0f75b67` | `grid`, `reads` and the power cut at 2 GB; the peak; the interfaces. **CPU, `writes` and 100,000 ops/s missed their targets** |
| 2027-01-08 | [After all nine replicas are starved](2027-01-08-after-all-nine-are-starved.md) | `3b33526`, `e75c0e9` | `grid` at 50,000 is back in 2 s; **loads near the peak take 27 s or more**. The page blames the rig, but it was the server |
| 2027-01-08 | [One replica at 2 GB and at 20 GB](2027-01-08-one-replica-at-20-gb.md) | `3b33526` | None failed at 20 GB. **The first write after a power cut took 10.2 s** |
| 2027-01-09 | [A second test of the clients](2027-01-09-second-test-of-the-clients.md) | `5f26434` | **Six faults,** five of them in Python and C; no wrong answer in 173,469 under 150 faults |
| 2027-01-09 | [A second test of the tools](2027-01-09-second-test-of-the-tools.md) | `5f26434` | **Nine faults;** no loss in 81 changes of members, 41 interrupted upgrades and 203 restores |
| 2027-01-09 | [A second test of the core](2027-01-09-second-test-of-the-core.md) | `5f26434` | **Three losses and an outage;** no wrong answer in 411,496 calls |
| 2027-01-09 | [Attempts on the fixes to clients and tools](2027-01-09-attempts-on-the-fixes-to-clients-and-tools.md) | `2fffc2b` | Two fixes were incomplete, and one gave a false alarm |
| 2027-01-09 | [Attempts on the second fixes to locks](2027-01-09-attempts-on-the-second-fixes-to-locks.md) | `2fffc2b`, `cfa409b` | **Eight faults,** most of them caused by the fixes |
| 2027-01-09 | [Attempts on the second fixes to the core](2027-01-09-attempts-on-the-second-fixes-to-the-core.md) | `2fffc2b` | **Seven finds,** most of them caused by the fixes |
| 2027-01-09 | [What the fixes of format 6 cost](2027-01-09-the-cost-of-format-6.md) | `4cfc60f` | 2 ms of p99; with four of nine paused, 12 ms of the median |
| 2027-01-09 | [What the fixes of format 5 cost](2027-01-09-the-cost-of-format-5.md) | `060737c` | 1 to 2% more processor time |
| 2027-01-09 | [Attempts on the fixes to the front end](2027-01-09-attempts-on-the-fixes-to-the-front-end.md) | `060737c` | One regression; no false alarm in 5,001 odd requests |
| 2027-01-09 | [Attempts on the third fixes to the core](2027-01-09-attempts-on-the-third-fixes-to-the-core.md) | `4594060` | No loss in 57,807 answers; one limit of the simulator is looser |
| 2027-01-09 | [A third test of the core](2027-01-09-a-third-test-of-the-core.md) | `3aab954` | **Four losses,** all with missing volumes; no wrong answer in 463,263 calls |
| 2027-01-09 | [Attempts on the rule for stale keys](2027-01-09-attempts-on-the-rule-for-stale-keys.md) | `4e4a286` | **Node's election escaped it;** in 16,287 holds, only `etcdctl lock` overlapped another |
| 2027-01-09 | [Attempts on the fleet's checks](2027-01-09-attempts-on-the-fleets-checks.md) | `5c840a2` | Reports that were lost at the very end passed; nothing else did |
| 2027-01-09 | [Attempts on disputed clocks and pledges](2027-01-09-attempts-on-disputed-clocks-and-pledges.md) | `5c840a2` | A damaged pledge stopped changes; no stamp fell in 800 blackouts |
| 2027-01-09 | [Attempts on forks, lost values and endpoints](2027-01-09-attempts-on-forks-lost-values-and-endpoints.md) | `a727cca` | **A Python child could hang in TLS;** a slow spell slowed failover; other names for the members cost connections |
| 2027-01-09 | [Attempts on the drawn first epoch](2027-01-09-attempts-on-the-drawn-first-epoch.md) | `0223ec6` | One mutant survived; no epoch repeated in 14 reverts |
| 2027-01-10 | [The cost of format 7](2027-01-10-the-cost-of-format-7.md) | `1ab0bc8` | None that showed; 20,000 fresh seeds held |
| 2027-01-10 | [Attempts on gateways](2027-01-10-attempts-on-gateways.md) | `32098cb` | A damaged command line outlived its worker; the witness blamed a promised refusal; no wrong answer |
| 2027-01-10 | [Attempts on overload and permits](2027-01-10-attempts-on-overload-and-permits.md) | `048fb18` | In the model, an overload never ended at a delay of 150 ms; a slow write fails through a gateway; no wrong answer |
| 2027-01-10 | [Overload and the peak against b4ced4d7](2027-01-10-overload-and-the-peak-against-b4ced4d7.md) | `6d16fe9c` | **Three times the peak now collapses the group,** with the rig running late |
| 2027-01-10 | [The load at full size](2027-01-10-the-load-at-full-size.md) | `6d16fe9c` | No calm call failed, and 90,000 were back in 22 to 39 s; **99% took 81 s or more after a power cut, and 200,000 lost more leases in one** |
| 2027-01-10 | [Where the time goes](2027-01-10-where-the-time-goes.md) | `b2c3261` | On separate machines, **a third of `grid` still fails 75 s after a power cut;** a burst of changes cost 200,000 controllers 1,052 leases, and none once mended; **`grid` is refused more than at `00e228b`** |
| 2027-01-10 | [Attempts on deletions in slices](2027-01-10-attempts-on-deletions-in-slices.md) | `11197ade` | **An earlier log could replay to another root;** two programs of format 7 differ; no wrong answer from a group |
| 2027-01-10 | [Attempts on the mirror and on revert](2027-01-10-attempts-on-the-mirror.md) | `e66a961` | **A missing file gave an older cut, and the advice of an interrupted revert undid good writes;** 153 cuts were exact |
| 2027-01-10 | [Attempts on the handling of waves](2027-01-10-attempts-on-the-handling-of-waves.md) | `d04fa37b` | **Uneven renewals pass for a wave;** starved groups missed the 30 s; no wrong answer |
| 2027-01-10 | [Attempts on the devices' clients](2027-01-10-attempts-on-the-devices-clients.md) | `d04fa37` | A client behind a tunnel lost its lease; 850 plans of 1,000 keys applied once and whole |
| 2027-01-10 | [Attempts on the reserve](2027-01-10-attempts-on-the-reserve.md) | `16205ad` | A damaged region came back as an exact prefix; **a refilled reserve outranked its own reserve,** and a restarted Go client went back to the old site |
| 2027-01-10 | [Attempts on cold starts, and the core's changed tests](2027-01-10-attempts-on-cold-starts-and-the-changed-tests.md) | `6d16fe9c` | No loss in 19 power cuts; **five checks of the old rule for overload no longer hold,** and one part of the new had no test |
| 2027-01-10 | [Past the tested sizes](2027-01-10-past-the-tested-sizes.md) | `4f50cfb5` and later | No wrong answer in an hour of faults at 2 GB; **one replica never healed** |
| 2027-01-10 | [A group on a starved core](2027-01-10-a-group-on-a-starved-core.md) | `611797b9` | Starved groups keep changing their leader; **the stall of 112 s is not explained** |
| 2027-01-10 | [A second look at the fragile tests](2027-01-10-a-second-look-at-fragile-tests.md) | `765b51bf` | Why each was unsteady or loosened, and which are still weaker |
