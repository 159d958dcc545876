# An unreadable `superseded` directory stopped a bare majority

2027-01-06

**How it showed.** An independent tester of storage stopped one replica of three, and restarted another with an empty `superseded`
that belonged to another user. That replica stayed `starting`, and nothing was served. Before
[the last change to unreadable checkpoints](two-replicas-gave-up-their-checkpoints-on-one-holders-word.md) the group had served after 10 s.

**Cause.** The checkpoint store was opened only once the histories had been listed, since it would delete their checkpoints otherwise.
And the directory is given up only while a majority serves without the replica.

**Fix.** After 10 s the store opens without the list. Its cleaner then leaves alone every file that was there, and cleans later ones as
usual. The directory is tried at each tick, and is still given up only while a majority serves without the replica.

**Test.** `TestUnreadableHistoriesDoNotStopABareMajority`, `TestHistoriesThatCannotBeListedKeepTheirCheckpoints` and
`TestPreservedFilesStayAndLaterOnesAreCleaned`.

**Cost.** While that lasts, the checkpoints can take twice their usual space, and as much again with each restart.
