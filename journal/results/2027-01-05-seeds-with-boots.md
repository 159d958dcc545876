# 200,000 seeds with boots and old disks

2027-01-05. **200,000 fresh seeds all held** (`keelhaul-lab sim --from 5000000 --seeds 200000`, at `442174e`): a third each of 3, 5 and 9 replicas, with
5.9 million faults and 88 million answers checked in 998 simulated hours. The faults include boots, old disks and power cuts. The slowest recovery took 17.5 s,
with a small state. At that commit all 68 mutants were caught.

Each campaign before it found something, so a clean run makes further failures rare, and not impossible. No failure was a wrong answer or a loss.

| commit | seeds | failed | cause |
| --- | --- | --- | --- |
| `bb9ce4c` | 40,000 | 8 | In 7 the run's last power cut was at fault. In 1 a roll call with forked logs never ended |
| `2450136` | 58,800 | 5 | In 2 a new scenario was at fault. In 3 a roll call with forged logs never ended |
| `aa57d3e` | 200,000 | 1 | A write took 255 ms on a healthy network, after a heartbeat came 3.8 s late |
| `b1c65f5` | 200,000 | 1 | A precaution came 12 s after a replica died, and not 15 |

[The journal](../protocol/a-vote-does-not-outlive-a-boot.md) has the fixes. One seed that held is not explained: in seed 4099790, at `b1c65f5`,
a replica needed 27 s to repair a checkpoint that was damaged on five replicas, while three were down. The run recovered in 28.9 s.
