# The clients for Python and C believed a damaged head of a reply

2027-01-09

**How it showed.** An independent tester of the clients flipped one bit by a proxy. In the seal or the group's name, it failed every later call. A status of 404 for 504 made an add that applied `Refused`.

**Cause.** The digest covers only the body. The clients judged by the status, and kept both headers, and a replica refused a seal that it could not decode.

**Fix.** The clients judge by the body's `error`, and try again after the errors that only a damaged request can get. They take a group's name only with its digest. A replica ignores a damaged seal, so its answer replaces that.
A second tester made a control character of it, which the HTTP server refuses unread. So the clients also keep no seal with other bytes than base64's.

**Test.** `TestADamagedStatusDecidesNothing` and `TestADamagedHeaderIsNotBelievedForGood`.
