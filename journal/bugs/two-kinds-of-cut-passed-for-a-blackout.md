# Two kinds of cut passed for a blackout, though another gateway served

2027-01-10

**How it showed.** The manual listed both. A stock watch was silent for 30 s if a cut hit most gateways and hid the rest, or if a firewall answered it with "connection refused".

**Cause.** [The evidence of a blackout](a-cut-off-gateway-left-its-watches-silent.md) took a silent gateway for one that does not serve, and a closed port for a dead replica.

**Fix.** Unless a majority of replicas say themselves that they cannot serve, streams are kept only if their clients have nowhere better to go: every other advertised gateway must say that it cannot serve.
Closed ports count only at a gateway that advertises no other.

**Test.** `TestAWatchIsKeptOnlyOnEvidenceOfABlackout`. One of its cases wanted a watch kept beside a silent gateway, and now wants it ended.

**Cost.** If one advertised gateway is down while the replicas are off, the others end their streams, as replicas would. A cut of all advertised gateways at once gives each the same bytes as a blackout, and is still taken for one.
