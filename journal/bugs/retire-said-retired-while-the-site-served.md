# `retire` said "retired" while the site served, and stopped a live site unasked

2027-01-10

**How it showed.** A tester of the recovery tools ran `retire` while the old site was down, in a copy of its directory from before two members were added. Two founders came back and took the order, and it exited 0. The other three of five then confirmed writes.
A tester who followed the manual typed `retire` while the reserve had never run, and the region was down at once. With the reserve at the old site's addresses, the command said only "403 Forbidden", and waited for ever.

**Cause.** It learned the members once, when none could answer. It compared only the two directories, and never asked the reserve. And it printed an answer's status without its text.

**Fix.** Each replica is asked for its manifest before it is given the order, and a retired one shows its manifest in `/status`. A later manifest begins the count again.
Success is a majority of the voters. Half of an even group used to do, but the other half may be a majority of a next manifest that only they have heard of.
Unless the reserve says that it is filled, the command asks, or needs `--before-takeover`. It names the reserve if that answers, and fails if too few addresses are left.

**Cost.** A planned move from a script needs `--before-takeover`, and so does an operator who cannot reach the reserve's HTTP ports. A group of even size needs one more confirmation.

**Test.** `TestRetireCountsTheMembersThatItsDirectoryDoesNotKnow`, `TestASiteIsNotRetiredForAnEmptyReserveUnasked`, `TestRetireNamesTheReserveThatHasTheOldAddresses`.
