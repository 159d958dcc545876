# A flip in the buffers of HTTP/1.1 went unseen

2027-01-09

**How it showed.** A reviewer of [the argument about the socket](../impossible/see-a-flip-at-the-socket.md) pointed out that it does not cover them.

**Cause.** Package http has buffers of 4 KiB between the connection and a handler. A request can lie there for as long as the call before it takes.

**Fix.** The listener keeps a copy of what arrives. It parses each head again from that, and compares each byte of a body as the handler gets it. It sums each reply in JSON as the handler writes it, and again at the connection.
A difference closes the connection. A reply's status and headers are not checked, and nor are the few instructions between one of these checks and the next checksum.

**Test.** `TestAFlipInTheBuffersOfHTTPGoesNoFurther` and `TestNoFramingOfHTTPRaisesAFalseAlarm`.

**Cost.** A call in JSON has its head parsed twice, and its body copied once more.
