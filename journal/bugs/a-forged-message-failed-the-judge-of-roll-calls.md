# A forged message failed the judge of roll calls

2027-01-09

**How it showed.** One of 9,300 fresh seeds, 3104057584778 with ten replicas at 3aab954, ended with "the roll call of epoch 1 went on from an unknown entry".

**Cause.** The simulator had put signed nonsense in a mailbox: an order to apply a roll call at position 0. No state machine applies that, but the judge took it for an epoch that it could not place.

**Fix.** The judge makes that complaint only once requests are judged. An epoch that opened before then can excuse none of them.

**Test.** `TestARollCallFromNowhereFailsARunOnlyOnceRequestsAreJudged`. The seed passes at 3aab954 with this change.

**Cost.** None.
