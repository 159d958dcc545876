# A watch that was slow to open stayed silent

2027-01-06

**How it showed.** The tester of the clients broke a connection with a round trip of 1.2 s, and the watch never came back. Of 20,000 watches on one
client, some never heard anything.

**Cause.** One timer of 3 s covered dialling, waiting for one of a socket's 16,384 streams, and the first reply. It then broke the connection for all.

**Fix.** Any byte that arrives, the handshake's too, shows that a replica is alive. Watches beyond 16,000 get another socket.

**Test.** `TestAWatchOpensOverAFarLink` and `TestMoreWatchesThanAConnectionHasStreams`, in `client`.
