# A range's count comes from tallies in the index, which only reads use

2027-01-10

**Problem.** etcd's API returns the count of a whole range with each page. So the first ten of 5 million keys took 0.56 s, in which the replica applied nothing, and paging was quadratic.

**How we knew.** `BenchmarkMachine/first-ten`, with `-records 5000000`.

**Options.** (1) Counts in the chunks and the hash tree, which would be proved like all else. That changes every root, and the tree's slots are in no order of key.
(2) Counts that a write only marks as stale. Creations that are spread over the keys would soon leave none fresh. (3) Remember the last page's count. A tentative revision can be undone and used again, and the first page gains nothing.
(4) A tally for each entry of the index, kept exact.

**Choice.** The fourth. A count proves the two chunks at its ends, and adds up the tallies to the left of their paths. Only a creation, a deletion, a split or a merge changes a tally.
A past revision's count is the present one, less what history has added since.

**Wrong guesses.** That a linear checksum of a page's tallies would do. Zeroed memory agrees with such a sum, and a write then carried the zeros upwards: the test of damaged tallies got 177 keys for 175. The sum now has an offset.

## Numbers

On a crowded machine, which doubles all times. The writes have 2 million records, and ran side by side, three times.

| | before | after |
| --- | --- | --- |
| the first ten of 5 million, with their count | 1,141 ms | 0.016 ms |
| the same, as of 25,000 writes ago | 1,170 ms | 9.9 ms |
| `BenchmarkTraffic/put`, µs | 7.9; 9.4; 9.5 | 9.3; 7.6; 9.4 |
| `BenchmarkTraffic/grid`, µs | 5.5; 6.8; 6.3 | 5.7; 5.2; 6.0 |

The price for writes is lost in that noise. [Taking turns in one process](trim-a-flat-profile.md) shows 2% to 5%.

## Damage

The tallies are derived, and outside the hash tree. Each page has a *seal*: the sum of its tallies, each times a weight that follows from its entry. A change adds to both, so damage stays visible through any number of writes.
A count verifies the seal of each page that it uses, and that page's sum against its parent. The scrub walks every record anyway, and compares each chunk's tally. A failure fails the store, as any fault of the index does.

## Where a count still visits every key

- **In a write.** A load leaves the chunks uncounted, so that it is no slower, and the scrub counts them. Replicas therefore differ in what they know, and a write's charges must not.
- For about one pass of the scrub after a replica has read its state, and while the keys of a large lease are being deleted.
- At a past revision, if the history since is more work than the range, or has a gap.
- With a sort other than by key. For the highest few keys, the store walks back chunk by chunk until it has enough, and the scan begins there; that is only at the present revision, and with no filter.
