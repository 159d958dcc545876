# The command could not repeat a numbered put

2027-01-09

**How it showed.** A tester repeated a numbered put of Python's with `keelhaul put`. It was refused as a different request, with advice to use a higher sequence.

**Cause.** The group knows a duplicate by its request's checksum, and the command wrapped every put in a transaction.

**Fix.** It sends a plain put unless `--if-modified` is given.

**Test.** `TestTheCommandRepeatsAClientsNumberedWrite`.

**Cost.** The new command cannot repeat a put of the old one's.
