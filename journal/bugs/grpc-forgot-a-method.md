# gRPC forgot a method

2027-01-06

**How it showed.** In the check of the promises, after a blind injection into a replica's memory under load, it answered every `Txn` with "unknown method", on old and new connections, and still did 32 s later. It said `serving`.

**Cause.** By the symptom, the injection hit gRPC's map of methods. The probes make only two kinds of call.

**Fix.** The port has its own list of the methods. When gRPC does not know a call that is on that list, the call is refused as `Unavailable` and the port closes,
so the worker is replaced. Both tables are made from the same names and never change, so no client can bring that about.

A flip that leaves the name in gRPC's table, and spoils what it leads to, is not found this way.

**Test.** `TestPortClosesIfGRPCHasForgottenAMethod`, and `TestNoNameOfAMethodClosesASoundPort`.
