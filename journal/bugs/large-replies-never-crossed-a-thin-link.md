# On a thin link, our client never got a large reply

2027-01-06

**How it showed.** The review of the client read 1 MB over 2 Mbit/s, which failed, and resumed a watch 600 KB behind over 1 Mbit/s, which reconnected
for ever.

**Cause.** Silence was timed between whole messages. And a read was copied to other replicas while its reply was arriving, until the copies left no
room for each other.

**Fix.** The client looks at the bytes that arrive on a socket. While a large message grows, the connection is alive and its calls are not copied. A
watch doubles its patience each time that it gives up. Large requests add to a connection's time.

**Test.** `TestLargeRepliesCrossAThinLink`, in `client`.

**Cost.** A replica that stops in the middle of a large reply is left up to 2 s later.
