# A limited gateway told a client with all rights that a live lease had ended

2027-01-10

**How it showed.** A tester of the clients granted a lease as a device, and asked for it as an operator, both through a gateway with limited prefixes. Its time to live was -1, the list of leases was empty, and a revocation said that it had ended. Its key stayed.

**Cause.** A replica lowers such a client to the gateway's rights, and a client with limited rights does not find the leases of others.

**Fix.** If a lowered client's request finds no lease, the replica looks that up twice: as the client, and then with all rights. If only the second finds it, the answer is a denial. The lists of all leases and of all producers are denied.
To deny every "not found" would have been simpler, but the client must still learn that its own lease has ended.

**Test.** `TestAGatewayInACabinet`, in "a client with all rights is told no untruth". Its thief, who claims all rights, is now denied another's lease. Without that claim it still finds none.

**Cost.** Up to two reads for each lease of such a request. Whoever steals a gateway's key can learn whether a lease of a given id lives, but still cannot list, renew or end it.
