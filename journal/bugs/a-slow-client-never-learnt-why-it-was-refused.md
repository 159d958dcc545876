# A slow client never learnt why its certificate was refused

2027-01-10

**How it showed.** CI failed once in `TestARefusedCertificateEndsAWatchAndLeavesNoWriteInDoubt`. For two minutes the C client, on an emulated ARM, said
`unavailable` with "getpeername() failed", and never `refused certificate`. On a quieter machine the case passed, in 28 to 42 s.

**Cause.** In TLS 1.3 a client's handshake is over before the server has judged its certificate, so it goes on to send. The port sent its alert and closed at once.
Whatever the client sent next drew a reset, and libcurl reported that and not the alert. A quick client got its request out first. A slow one seldom did.

**Fix.** After a refusal the port drops what the client sends, up to 32 KiB, until that hangs up or the handshake's 20 s are over. A stranger could hold a socket that long already.
It does not close its own half first, since a relay may take that for the end of both.

**Test.** `TestASlowClientCanSendItsRequestAndStillLearnWhyItIsRefused` fails with "broken pipe" without the fix. The case of the C client is unchanged, and took 28 to 29 s in each of eight runs on a busy machine.

**A second cause** showed when a tester ran the same case on two starved cores, and got `unknown`. Python and C tried until their time was up, so the deadline could fall between a write and its alert.
A call that most endpoints have refused now makes no try in its last 2 s. `TestAWriteThatIsShutOutMakesNoTryThatItCannotSeeThrough` failed twice of twice without that, on the emulated ARM.
The other builds passed without it, since their tries happened to end in time.
