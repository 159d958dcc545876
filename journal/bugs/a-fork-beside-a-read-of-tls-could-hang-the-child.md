# A fork beside a read or write of TLS could hang a Python child

2027-01-10

**How it showed.** It was what [an earlier fix](a-python-child-hung-or-lost-files.md) left, and a reviewer noted that no test showed it. The new tests hold a thread inside OpenSSL, and see the fork go ahead. They do not make the child hang.

**Cause.** Reads and writes waited for the network inside OpenSSL, so a fork could not wait for them. And only the client's own threads were awaited as they ended.

**Fix.** A TLS socket never blocks. Its handshake, reads and writes all go in steps, which a fork waits for, and the waits for the network lie between those.
Any number of threads may be in a step at once: with the one mutex of before, a thread that loaded certificates from a slow disk would have held up every renewal.
Each thread that has used the client says when it ends, by the finalizer of a value that is local to it. On Linux a fork waits until such a thread is gone, for up to a second.

**Test.** The cases `read`, `write` and `ending` of `TestPythonForksAtAwkwardMoments` in `test/controllers`.

**Cost.** A read that has to wait takes one more call of OpenSSL. The client can do nothing about a program's own use of OpenSSL in other threads.
