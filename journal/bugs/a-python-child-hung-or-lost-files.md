# A Python child hung in TLS, lost its files, or applied an old value last

2027-01-09

**How it showed.** A tester forked at awkward moments. With other threads connecting, 4 of 197 children hung for good in their first handshake. A daemon that closed every descriptor and forked again lost two of its new files.
A child that was forked inside a follower's callback applied 2 and then 1.

**Cause.** OpenSSL runs without the interpreter's lock, and its own locks cross a fork as they are. Inherited sockets kept their descriptors' numbers, which the next fork overwrote and a watch closed.
The child restarted every thread of the client, even the one that had forked.

**Fix.** A fork waits while a thread loads certificates or computes a step of a handshake, but never for the network. That alone left 1 hang in 793: OpenSSL also takes a lock as a thread ends. So on Linux a fork waits, for up to a second, until the client's finished threads are gone.
A child's inherited sockets forget their numbers. The thread that forked is not started again.

**Test.** `TestPythonForksAtAwkwardMoments` in `test/controllers`.

**Cost.** A process computes one handshake at a time. Reads and writes of TLS do not hold a fork up, nor do the program's own threads as they end, so either could still leave OpenSSL locked. Both were [mended later](a-fork-beside-a-read-of-tls-could-hang-the-child.md).
