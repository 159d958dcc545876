# A name led only to its first address

2027-01-10

**How it showed.** A tester gave new clients and a gateway one name that listed five hosts. If the first was paused or cut off from its peers, none got an answer. C also failed if that machine was off.

**Cause.** A name was one endpoint, and each try took the first address that accepted a connection, as such a replica does.

**Fix.** The address that has waited longest goes next.

- Go and the gateway share a dialer. They give a name as many places as it has hosts, so a late call is copied, and a second link is opened, as with a list.
- Python stays with an address until it leaves that endpoint.
- libcurl always begins with the first address. So C refuses it a socket, or an old connection, for one that has failed, until no other is left.
- `restore` [asks every address](a-name-hid-a-second-site-from-a-restore.md) for its site.

The dialer alone was not enough for the gateway: a replica that is cut off keeps its link, and the gateway opened only one for each endpoint.
Go's own dialer would have sent a keep-alive every 15 s, where gRPC's leaves that to the system, so the client sets that too.

**Test.** `TestANameLeadsPastAnAddressThatHangs`, `TestANameLeadsPastAReplicaThatDoesNotServe`, `TestAGatewayTriesEachHostOfAName`.

**Cost.** In C, a name's replica that has refused a call gets a new connection, as in Python.
