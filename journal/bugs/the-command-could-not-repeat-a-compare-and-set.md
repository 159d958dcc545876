# The command could not repeat a compare-and-set

2027-01-10

**How it showed.** A tester of the clients found it. `keelhaul put --if-modified --producer --sequence`, repeating a compare-and-set of Python's, was told that this is a different write, and to give a higher sequence.

**Cause.** The group knows a repeat by the request's checksum. The read in the command's other branch had `SkipCount`, and that of the HTTP API had not.

**Fix.** The command uses `Op.IfModified`, which makes the HTTP API's request. That API and Go's `CompareAndSwap` are unchanged, since groups have stored the checksums of their requests.

**Test.** `TestTheCommandRepeatsAClientsNumberedWrite` in test/controllers.

**Cost.** Such a write of the earlier command is refused as reused when this one repeats it. It has applied, once.
