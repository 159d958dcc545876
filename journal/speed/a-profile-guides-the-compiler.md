# A profile guides the compiler

2027-01-08

**Problem.** On separate cheap machines, a replica needed about 15% less CPU to serve 50,000 ops/s.

**How we knew.** From [those runs](../results/README.md). Its profile is flat: outside the kernel, no function but the hash has a twentieth.

**Options.** (1) Profile-guided optimisation. (2) [Looking ahead](applying-waits-for-memory.md) again, which had only been tried on small states.

**Choice.** The first: `cmd/keelhaul/default.pgo`, which `bench/guide` makes from three loads. The first build then compiles every package for this program alone, in two minutes of one core.
So `go test` builds its servers without it, while the checks of clients, etcd and the packages run with it.

**Wrong guesses.** That looking ahead would pay at 2 GB, where finding a cold chunk takes 3 µs.

## Numbers

Nine replicas at their peak on `writes`, with 200 MB, in turns on a quiet machine. The profile was of `grid` at 2 GB.

| | ops/s | µs an operation |
| --- | --- | --- |
| without | 93,566; 102,085 | 156.5; 142.6 |
| **with** | **101,453; 104,402** | **145.0; 137.4** |

Looking ahead was paired, in a store of eight million records whose caches were flushed between entries. It stays out.

| µs for a write of `grid`, three runs | | | |
| --- | --- | --- | --- |
| as it is | 5.45 | 5.52 | 5.71 |
| looking ahead | 5.18 | 5.26 | 5.56 |
| and touching both ends of every chunk of the batch | 5.10 | 5.31 | 5.34 |
| and prefetching them whole | 5.07 | 5.34 | 5.52 |
