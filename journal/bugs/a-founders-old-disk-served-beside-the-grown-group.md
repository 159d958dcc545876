# A founder's old disk served beside the grown group

2027-01-09

**How it showed.** An independent tester of the core founded a group of one, and grew it to three. The founder then booted on an old disk, which had its keys and manifest too. It gave a stale read, and confirmed a write that was then lost,
while both other members were running and in reach.

**Cause.** By its old manifest the founder was the whole group, so it called the roll at once. The members offer their manifest when they dial it, which can take 1.25 s.

**Fix.** After a boot, a replica that hears no leader listens for 1.5 s, if its manifest has five voters or fewer. More cannot be a minority of twelve. A seat that can prove that it has never run does not wait.
At first any disk that held only the group's first entry was excused. An independent tester of the fix showed that a founder's install image then served the empty state.

The wait proves nothing. It ends the case in which a member is running and in reach. [The other case](../impossible/a-founder-that-hears-no-later-member.md) has no fix.

**Test.** `TestRevivedFounderWaitsToHearOfLaterMembers` in `internal/lab/sim`, and the mutant `v6`.

**Cost.** A group of up to five serves 1.5 s after a blackout, where it took up to a second.
