# A client that only watched never learnt of a rollback

2027-01-06

**How it showed.** The review of the client took all disks back in time under a watch. The watch missed 20 of 25 later changes, with no error and no
new epoch.

**Cause.** Seals travelled only with calls, in both directions. A watcher showed none, and had none for the changes that it had seen.

**Fix.** A watch's events come with a seal. Before a watch goes on over a new connection, the client has a read answered, which carries its seals and
refuses a group that has gone back.

**Test.** `TestAClientThatOnlyWatchesPresentsTheSealOfItsLastChange`, in `client`.

**Cost.** A seal in each reply that has events, and one read for each new connection of a watcher.
