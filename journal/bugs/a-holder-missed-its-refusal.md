# A holder that missed its refusal lost the lock unawares

2027-01-10

**How it showed.** As an expected failure. After a blackout a holder called again, gave up before its refusal came, and repeated the call. That sent its key to the back, and the next client won while the call only waited. A reviewer of the known issues doubted the argument that the group cannot know.

**Cause.** The refusal counted as heard as soon as it was made.

**Fix.** The state machine now tells a refusal that was made from one that was heard. In gRPC the replica pings the client after the error, and reports it as heard only if the answer comes with no cancellation of that call before it. Until then each call is refused.
A retry can overtake that report, so the next call allows 2 s for it, or a third of its own time.

**A fault of this fix.** At first every such call waited the 2 s. A tester of locks found that a client with a shorter deadline then never heard a refusal, and its stale key blocked the lock for everybody.
Now only the second call waits, which also serves a client that gives up without naming a deadline. `TestAnImpatientCallerHearsItsRefusalAfterItHasMissedOne` shows it.

**Another.** The same tester found that nginx answers no ping once a call has ended, so a client behind it was refused for ever. We had guessed that every proxy answers pings itself.
The third refusal now needs only a ping before it. `TestACallerBehindAProxyThatGivesNoReceiptIsRefusedThreeTimesAtMost` shows it. A holder that misses three in a row can still lose the lock unawares.

**Test.** `TestAHolderThatMissesItsRefusalIsRefusedAgain` fails without the ping. Mutant `lk4` undoes the state machine's part.

**Cost.** A ping and a write for each refusal. A client that closes its connection at once may be refused twice, the second time after 2 s.

**What is left.** etcd's JSON has no ping, and a proxy for HTTP/2 answers it itself. There the refusal is taken on trust, which `TestKnownBugAHolderThatMissesItsRefusalLosesTheLockUnawares` still shows. A client that polls over HTTP is told no by every later call.
A client's library may also drop a refusal that it has received, if the call's deadline passes at that very moment.
