# A gateway was its own witness of a blackout

2027-01-10

**How it showed.** A tester of gateways saw it in reading. It was not shown on running programs.

**Cause.** A gateway took the first address of `--advertise` for its own, and nothing checked that. Given one list, as an operator would, the second of two gateways asked only itself whether the group was down.
So any cut of it passed for a blackout, and its stock watches stayed open and silent for 30 s.

**Fix.** It finds itself in the list, by its certificate's hosts, or in plain text by its addresses, and then by its port. If its certificate fits none, it adds itself.

**Test.** `TestAGatewayFindsItselfAmongThoseThatItAdvertises`.

**A design that lost.** To ask every address, its own too, needs no search. But many routers do not pass a call from inside to their own outer address, and such a gateway would never recognise a blackout.

**What is left.** In plain text, behind a forwarded port or under a name that is not its host's, it still takes the first.
