# A survivor cannot tell which of its last entries were confirmed

2027-01-09

- **Run 1.** The leader A of three stores and sends an entry *e*, with its vote and its confirmation. None of that arrives, and A hears nothing more. B and C elect a leader, and go on without *e*. A read says that *e* never happened. B and C are wiped.
- **Run 2.** The same messages reach B, and again A hears nothing more. B stores *e*, makes a seal, and answers its client. B and C are wiped.

A has sent and received the same in both, and B and C are empty. In run 1 an epoch with *e* opens on a state that never was. In run 2 an epoch without *e* loses a confirmed write that a present replica holds.
Every seat is present, so there is nobody to wait for, and the group must converge unaided.

To confirm a write only once all its holders know of its seal would move the doubt one round on, at the price of a second sync for each write. It would not end it: of nine, the survivor may be a sixth replica that stored *e* and was not waited for.

The group keeps *e*, and its record vouches for nothing above the last seal. `TestKnownBugALossyEpochCanOpenOnAStateThatNeverWas` is run 1.
