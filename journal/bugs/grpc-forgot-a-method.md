# gRPC forgot a method

2027-01-06

**How it showed.** After a blind injection into a replica's memory under load, it answered every `Txn` with "unknown method", on old and new connections, and still did 32 s later. It said `serving`.

**Cause.** By the symptom, the injection hit gRPC's map of methods. The probes make only two kinds of call.

**Fix.** None yet. The port has its own list of the methods, so it could end the worker when gRPC does not know one that is on that list.

**Test.** `TestKnownBugAMethodThatGRPCHasForgottenIsRefusedForGood`.
