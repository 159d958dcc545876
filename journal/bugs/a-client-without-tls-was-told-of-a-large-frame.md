# A client without TLS was told of a large frame

2027-01-08

**How it showed.** An independent tester left out the TLS flags, and was told `frame too large`.

**Cause.** The port says in HTTP/1.1 that it needs TLS, and gRPC takes those words for the head of a frame.

**Fix.** A client that has no TLS names the cause. gRPC passes on only the error's text, so the client goes by that, and the test will tell if the text changes.

**Test.** `test/security` connects Keelhaul's client in plain text to a port with TLS.
