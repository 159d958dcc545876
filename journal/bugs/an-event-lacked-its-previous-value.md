# An event at the compacted revision lacked its previous value

2027-01-06

**How it showed.** The tester of the clients compacted at a key's second write, and watched from there with Keelhaul's
own client. `Event.Previous` was nil, though the key had existed.

**Cause.** etcd has no previous value there, and the broker copied that for both APIs.

**Fix.** Only etcd's API leaves it out.

**Test.** `TestEventAtTheCompactedRevisionHasItsPreviousValue`.
