# A gRPC client that also offered HTTP/1.1 was not served

2027-01-07

**How it showed.** An independent tester of clients gave one `tls.Config` to `net/http`, to clientv3 and to Keelhaul's client. With no fault, every call of both clients failed. With etcd, clientv3 worked.

**Cause.** An `http.Transport` with HTTP/2 adds `h2` and `http/1.1` to the configuration that it is given, and gRPC then offers both. So do curl and browsers, which want JSON.
The listener therefore chooses HTTP/1.1, and gRPC's preface went to the HTTP server.

**Fix.** Keelhaul's client takes `http/1.1` out of its own copy of the configuration.

The stock client's case is still open. The listener would have to read decrypted bytes before it routes, and put them back, on every connection that is for JSON.
That is a risk to clients that work, for a case that fails at its first call and that a clone of the configuration avoids.

**Test.** `TestTLSConfigurationCanBeSharedWithHTTP`. For what is left, `TestKnownBugAGRPCClientThatAlsoOffersHTTP1IsNotServed`.
