# A list in C always failed on large values

2027-01-09

**How it showed.** An independent tester of the clients listed 1,000 binary values of 52 KB. `kh_list` asked every replica, and then said that the group gave no answer.

**Cause.** A page could have 64 MiB of raw bytes, and the C client takes 64 MiB of JSON.

**Fix.** The HTTP API ends a page once it has 8 MiB.

**Test.** `TestAListOfLargeValuesComesInPagesThatTheCClientTakes`.

**Cost.** The replica still reads up to 64 MiB for each such page.
