# JSON lay unchecked for its whole transfer

2027-01-06

**How it showed.** It was left over from [the same fix for gRPC](a-stock-clients-large-value-lay-unchecked.md). On real processes, a bit was flipped in a
put of 1 MB while half of it had arrived, and the put was confirmed with the wrong value. A bit flipped in a large reply that waited for its reader was delivered.

**Cause.** The gateway's requests and replies do not pass the listener's meter, which takes the sums for gRPC.

**Fix.** The gateway's decoder sums a request as it reads it, and again after decoding. If the sums differ, the answer is 503. A reply of 4 KiB or more is summed when HTTP hands it
to the connection, and its last 64 bytes leave only if the sum is still the same. Otherwise the connection ends. That check is beneath HTTP, because some clients take
each chunk for one message, and so a watch's line cannot be written in two parts.

As with gRPC this narrows the window, and cannot close it. A value is unchecked while it is converted to or from base64, and so is a reply that waits for
the one before it to leave.

**Test.** `TestJSONRequestThatChangesWhileItArrivesIsRefused` and `TestJSONReplyThatChangesWhileItWaitsIsNotDelivered`.

**Cost.** Two passes of a CRC over each request and each large reply, and one more write for such a reply.
