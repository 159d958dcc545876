# Full gateways cost the stragglers of a wave their leases

2027-01-10

**How it showed.** The developer who measured [200,000 controllers behind twelve gateways](../results/2027-01-10-the-load-at-full-size.md) saw up to 281 leases end, about 100 s after a power cut of the replicas.

**Cause.** The gateways had seats for 12% more than the fleet. In the worst run two were starved by their hosts, and two lost 10,000 clients each in a second, short outage. The other eight were full from 30 s after the cut on.
So five in six attempts failed, and each failure lengthened a controller's back-off, until that outlasted its TTL and the minute for which time stands still.

**Fix.** [A full port takes newcomers as guests](../clients/a-full-port-takes-guests.md).

**Test.** `TestHoldersRenewAtAFullPortAndAreThenSentOn`, `TestGuestsAreFewAndLeaveTheOperatorsTheirSeats` and `TestAGuestThatComesStraightBackIsRefused`.
Three runs of the 200,000 then lost no lease, and all were back 36, 38 and 53 s after the power. But the loss had shown in only four runs of six before.

**Cost.** That page has it.
