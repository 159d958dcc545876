# Python and C took a full port's refusal for damage

2027-01-10

**How it showed.** Only the Go client had been taught [that refusal](../clients/a-full-port-refuses-the-newcomer.md). A test of the others showed "the reply lacks its checksum", or OpenSSL's words for an alert.
A write without a sequence ended with an unknown outcome, and so tried no other endpoint.

**Cause.** The port writes its 503 by itself, and gave it no digest. A reply without one proves nothing.

**Fix.** The 503 has a digest, so it is a refusal like any other. A census passes its reason on, and both clients word the alert `user canceled` as the Go client does.

**Test.** `TestAClientSaysThatAPortIsFullAndTriesAnother` in `test/controllers`. The 503 comes from a real port, and the alert from a stand-in, since a real port sends its own machine none.
