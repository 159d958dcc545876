# A new client could not be told its group

2027-01-10

**How it showed.** As an expected failure. While its own group was out of reach, a new client joined a stranger that answered at one of its endpoints.

**Cause.** [The census](a-client-took-whichever-group-answered-first.md) can count only those that answer.

**Fix.** All three clients and the commands take the group's id, also from `KEELHAUL_GROUP`, and `init` prints it. The client then starts as if it had met that group, and takes no census.
`cert revoke` takes the id from its directory. With TLS the authority's certificate already keeps a client from any group of another authority, which now has a test.

**Options.** The authority's name has an id in it. But `init --authority` keeps that certificate so that devices can go to the new group with the files that they have, and to pin the id in it would shut them out.
To wait for a majority of the endpoints would stop a client whose list is mostly stale, as after machines were replaced.
The id is only where the client starts, so a successor that can prove itself may later replace it.

**Test.** `TestANewClientThatKnowsItsGroupJoinsNoStranger` and `TestAGroupsIdIsChecked` in `test/controllers`, `TestAClientThatIsGivenItsGroupWaitsForItBesideAStranger` in `client`,
and `TestACommandUsesOnlyTheGroupThatItIsGiven` in `internal/cli`.

**Still open.** In plain text or under a shared authority, a client without the id has nothing to go by: `TestKnownBugANewClientThatIsNotGivenItsGroupCanJoinAStranger`.

**Cost.** A client that is given the id reports a wrong authority's file as `other_group`, and not as `certificate`.
