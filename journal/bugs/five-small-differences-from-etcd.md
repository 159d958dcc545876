# Five small differences from etcd

2027-01-06

**How it showed.** The testers of the API and of the clients, and the check of the promises, found sentences of ETCD.md
that were not true. A client with a password could not connect. A fixed page of 10,000 keys, as Kubernetes asks for,
failed above 64 MiB. A put that required a leader was not told "no leader". Snapshot was not served as JSON, and its
replies had no header. A Lock in JSON ignored `Grpc-Timeout`.

**Cause.** Each case had been left out. The gateway's own routes did not read the headers that the generated routes do.

**Fix.** Authenticate says that authentication is not enabled. A limited Range in key order that would be too large ends
early, and sets `more`. A call that requires a leader gets etcd's error if it was not executed and the replica is not
serving. Snapshot has a route, and the header of its latest page. All routes read `Grpc-Timeout` and `Grpc-Metadata-*`.

**Test.** `TestStockClientWithAPasswordWorks`, `TestPageThatIsTooLargeEndsEarly`,
`TestPutThatRequiresALeaderIsToldThatThereIsNone`, `TestGatewaySnapshotHasHeaders` and `TestGatewayLockObeysATimeout`.

**Cost.** A range request has a new field. A client that takes a short page for the last, and ignores `more`, now stops
early where it used to get an error.
