# A flood of handshakes from many addresses slowed known clients

2027-01-09

**How it showed.** Independent testers of the client port saw new connections wait for seconds in a flood. In a test, one waited 3 s behind strangers at 3,000 addresses.

**Cause.** All addresses took turns alike.

**Fix.** A replica remembers the addresses that have shown a good certificate, and those that have only failed to. Of nine turns, the first kind get four, untried addresses four, and failed ones one. No turn goes unused, and nobody is refused.
An address that a worker has not seen yet still waits behind other such, which may be a whole fleet.

**Test.** `TestAFloodOfHandshakesSlowsNoAddressOfAnotherRepute`. `TestKnownBugAFloodOfHandshakesSlowsNewConnections` shows the rest.

**Cost.** Up to about 6 MB. A flood from one proven address can take half of the turns from a fleet that is untried.
