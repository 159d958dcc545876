# Bytes behind a JSON watch were taken for a hang

2027-01-08

**How it showed.** An independent tester's hand-written HTTP client sent a line end after its request for a watch. Eight seconds later the replica closed the connection as hung. etcd serves it.

**Cause.** [The kernel's witness](../process/judge-a-connection-from-outside.md) takes bytes that nobody reads for a hang. That holds for HTTP/2, which always reads. HTTP/1.1 reads what follows a request only once it has
answered, and a watch or a lock may take for ever. An earlier fix had made two calls read the rest of their bodies, which mended one case of the kind.

**Fix.** A socket that speaks HTTP/1.1 is judged only while something is trying to read it.

**Test.** `TestBytesBehindAJSONWatchAreNoHang` in `internal/frontend/listener`.
