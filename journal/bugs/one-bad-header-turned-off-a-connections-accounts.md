# One bad header turned off a connection's accounts

2027-01-06

**How it showed.** A review of the client port sent a malformed call with the highest stream number, and then half sent a thousand
requests, which held 2 GB.

**Cause.** The meter noted that number and gRPC did not. So gRPC accepted later calls, and the meter took them for none.

**Fix.** Headers that do not open a stream above the latest end the connection, as HTTP/2 demands.

**Test.** `TestCallBelowTheLatestEndsTheConnection`.
