# A JSON observe with a chunked request was cut off

2027-01-07

**How it showed.** An independent tester of clients called `/v3/election/observe` with a chunked request, whose last, empty chunk came 50 ms after its message. With no fault, the replica closed the connection after 8 s. etcd keeps it open.

**Cause.** The call read one message and no more, so the last chunk stayed in the socket. The listener takes bytes that nobody reads for a hung connection. A snapshot in JSON did not read a chunked request either.

**Fix.** Both calls now read and drop the rest of the request, up to the size of one message, while they answer. They do not wait for its end, so a client that keeps its request open is served as before.

**Test.** `TestJSONCallOfOneRequestReadsTheLateEndOfItsBody`.
