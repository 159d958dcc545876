# The witness blamed a refusal that is promised

2027-01-10

**How it showed.** A recorded run through gateways broke `producers`: after an announced loss, the Go client was refused with `ErrSequenceLost`. A tester got five such refusals in a run with no gateway.

**Cause.** The judge took every refusal that names a sequence for a fault. Its samples have none of this kind.

**Fix.** It accepts this one only if an epoch had by then announced the loss of the client's latest write and of all later ones, and if the producer's next answer counts none of them.

**Test.** `TestAProducerMayBeRefusedForAnAnnouncedLoss`, and four forgeries: the refusal comes before the loss, after a roll call that lost nothing, after the write was made good, or for a write that still counts.
