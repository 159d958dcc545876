# Attempts on leases, connections and broadcasts

2027-01-10, at `32098cb`. A tester who wrote none of the three changes, on four cores of a busy machine. Each row is one run unless it says otherwise.

## What was found

- [A large broadcast evicted a full replica's clients](../bugs/a-large-broadcast-evicted-a-full-replicas-clients.md). Mended.
- [Watches with long keys passed the bound on memory](../bugs/watches-with-long-keys-passed-the-bound-on-memory.md). Mended.
- `TestMemoryUnderAttack -full` allowed 1 GiB more than before. It now sets the old `connection_memory`, and has the old allowance. Its worst peak was 1,120 MiB of 1,729.
  [The default of 2 GiB stays](../clients/charge-a-connection-what-it-uses.md#since-a-watcher-has-no-goroutine).
- `TestKnownBugClientsCanPassTheBoundOnMemory` no longer showed its bug, since idle streams are cheaper. It now opens four times as many.
- No random seed of the simulator had any lease. `TestRandomFaultsWithAFleetOfLeases` now runs the same classes of faults with 200 holders.

## What held

| what was tried | outcome |
| --- | --- |
| 700 random runs with a fleet, on three and five replicas. Time stood still in 673. | Every invariant held, and all leases ended within their TTL and a minute. These runs do not look for a lease that ends early. |
| Three real replicas, and 150 names with leases of 12 s that fall silent | Time stood still for 60 s, and the last lease ended after 72.4 s. With all replicas killed every 14 s, it was 76.5 s. |
| The same, back after 35 s | None was lost. |
| One name that stops renewing 600 leases | Time never stood still, and the last ended after 12.3 s. |
| Data of `00e228b` and `1ab0bc8`, with 300 leases and writes under way: all killed, all without power, and one replica at a time | In all six, no write was missing and the digests were equal. A lone replica of the other format is `isolated`, and the majority serves. |
| Tickets of TLS 1.2 and 1.3, kept after a revocation and after `revoke --old`, and offered again after a boot | All were refused. A certificate that is only renewed stays good, as it does without a ticket. |
| One name that keeps a replica of 16 MiB full, and 60 others that connect from another address, twice | None was refused or closed. With `1ab0bc8`, 33 and 34 got no answer in time. |
| The same from that name's own address | 18 and 34 first attempts failed, against 53 and 52 with `1ab0bc8`. Nobody who had a seat lost it. |
| 60 watchers of etcd's API and our own, with slow readers, 5,461 cancels, compactions, fragments, filters, previous values and two kinds of rights. Four runs, two with kills, pauses and blackouts, and one of those under the race detector. | Of 3.3 million events none was skipped, repeated or out of order. No watch went silent, and no goroutine or watch was left. A few readers that rested for seconds were closed, as with `1ab0bc8`. |

The last release promises a native watch a sign of life "about once a second", and its client waits 3 s. A longest silence of 1.25 s keeps both.

## Not tried

A fleet of more than 9,000, a lease under wrong clocks on real machines, a lock's holders during a spell, and a watch through an epoch that lost writes.
Expiry behind a ticket was left to its author's test. A replica of `1ab0bc8` does not know spells, so its state would differ if one opened while it ran beside these.
