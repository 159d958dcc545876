# A watch that began in a long outage ended with an error that it does not list

2027-01-09

**How it showed.** An independent tester of the clients saw it in the code, and a test confirmed it: `Client.Watch` from the zero stamp gave `ErrUnavailable`.

**Cause.** The read that finds where such a watch starts was made once, within the client's timeout. Only the stream was tried again.

**Fix.** That read is repeated too.

**Test.** `TestAWatchThatBeginsInALongOutageOutlastsIt`.
