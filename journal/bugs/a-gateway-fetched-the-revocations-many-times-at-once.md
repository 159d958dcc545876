# A gateway on a thin link fetched the list of revocations many times at once, and never had it

2027-01-10

**How it showed.** A tester of limits revoked 10,000 names, a list of 97 KiB. A gateway at 128 kbit/s served nobody again.

**Cause.** A look at the revocations begins eight times a second, whether or not the last has ended, and each brought the whole list. Slices alone did not help: the copies shared the link, and none had come after 75 s.

**Fix.** While the reply to a look is crossing, the same look is not sent again, and the copies that have begun are dropped.

**Test.** `TestALongReplyToTheGatewayItselfCrossesOnce`.

**Cost.** The gateway still serves nobody while the list crosses, since it knows that its own is out of date. To fetch only what is new needs a list that is signed in parts, which was not tried.
