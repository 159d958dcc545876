# A replica said that it was ready, and took no client

2027-01-06

**How it showed.** A review of corrupt memory flipped one bit in the limit on clients' memory. The replica closed every connection for good, and
`/readyz` said 200. Blind injections had left gRPC or JSON shut in the same way.

**Cause.** The limits had no checksum, and any error satisfied the replica's probe of its own port.

**Fix.** The limits are part of the settings that are hashed each second. The probe also makes one call of gRPC and one of JSON that need no
other replica. If they fail promptly, four times in a row while no connection is evicted, the worker ends.

**Test.** `TestCorruptLimitsOfThePortAreNoticed` and `TestPortThatDropsEveryClientFailsItsProbe`.

**Cost.** Two more connections to itself every 2 s.
