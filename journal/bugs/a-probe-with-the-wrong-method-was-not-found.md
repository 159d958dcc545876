# A probe with the wrong method was not found

2027-01-09

**How it showed.** An independent tester of the JSON routes saw a POST to `/health` get 404. etcd and earlier releases give 405. We compared each of etcd's routes, with five methods, among etcd and two releases. The only other change for the worse was that `/v3` had lost its redirect.

**Cause.** The routes had become code, in place of the table that gave those answers.

**Fix.** The code gives them.

**Test.** `TestAProbeWithTheWrongMethodIsToldSo`.
