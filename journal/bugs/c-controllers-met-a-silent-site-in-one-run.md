# C controllers met a silent site in one run

2027-01-10

**How it showed.** A tester of the clients listed nine replicas and then the nine of their reserve, as the manual advises, with the reserve out of reach. A rolling restart cost all six C clients their locks, though eight or nine replicas served.

**Cause.** C went round the list in the order given. Each restart pushed a client on to the next replica, and the last to nine silent addresses of a second each, which outlasted its lease. Python shuffled, which made such a run rare but possible.

**Fix.** Both take from the two halves of the list in turns, so with two sites of one size every other endpoint answers.
Preferring the endpoints that have answered was the first idea. But a client that has only ever used one replica knows no other, and a group names its members only once they have changed.

**Test.** `TestAClientTriesBothSitesInTurns` in test/controllers.

**Cost.** Every move to another replica first meets one silent address, where in C most met none. If the serving site is much the smaller, a run of silent addresses remains.
