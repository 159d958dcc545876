# A rotten table of JSON routes never healed

2027-01-07

**How it showed.** After one blind injection by an independent tester of memory corruption, every put and get in JSON failed on that replica, and still did 60 s later. It said `serving`.

**Cause.** The injection hit the gateway's table of routes, so each call panicked. Package http recovers from a handler's panic, and so the worker lived on.

**Fix.** A panic in a JSON call closes the port, so the worker is replaced, as it is after one in gRPC. Rot that only misroutes a call, with no panic, is not found this way.

**Test.** `TestPortClosesIfAJSONCallPanics`. The routes have [since become code](a-flip-in-a-small-message-or-a-table-went-unseen.md).

**Cost.** A request that made a handler panic would now cost a worker. `FuzzGateway` looks for one.
