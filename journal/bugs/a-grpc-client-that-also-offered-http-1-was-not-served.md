# A gRPC client that also offered HTTP/1.1 was not served

2027-01-07

**How it showed.** An independent tester of clients gave one `tls.Config` to `net/http`, to clientv3 and to Keelhaul's client. With no fault, every call of both clients failed. With etcd, clientv3 worked.

**Cause.** An `http.Transport` with HTTP/2 adds `h2` and `http/1.1` to the configuration that it is given, and gRPC then offers both. So do curl and browsers, which want JSON.
The listener therefore chooses HTTP/1.1, and gRPC's preface went to the HTTP server.

**Fix.** Keelhaul's client takes `http/1.1` out of its own copy of the configuration.

For a stock client, the listener reads the first three decrypted bytes before it routes, and puts them back.

**Test.** `TestTLSConfigurationCanBeSharedWithHTTP` and `TestAGRPCClientThatAlsoOffersHTTP1IsServed`.
