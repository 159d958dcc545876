# A numbered write of Python's or C's never crossed a thin link

2027-01-10

**How it showed.** A tester of the clients sent one numbered `put_many` of 95 KB over 128 kbit/s, and repeated it until it was answered, as the manual says. In Python 11 of 11 calls ended in doubt, 2 MB went up, and it never applied.
C also lost its lease. The same write without a sequence took 6 s.

**Cause.** An attempt that may be repeated had 1 s, and 1 s more for each 64 KB. The body lay in the kernel's buffer, so its slow departure counted as the replica's silence.
The client closed the socket, which went on sending, and began the next copy beside it. Python also gave a whole timeout to the sending and another to the reply, so a call of 10 s took 12.5.

**Fix.** As in Go, bytes that leave the socket are a sign of life, and silence counts from the last. An attempt that is given up with bytes unsent resets its connection. In Python the call's deadline covers both the sending and the wait.
The write now takes 5.7 s in Python and 7 s in C, once.

**Test.** `TestANumberedWriteCrossesAThinLinkOnce`.

**Cost.** Python makes two or three more system calls for each request. C looks only at an attempt that is over 100 ms old. The allowance by size stays, for a proxy that takes the body at once and passes it on slowly.
