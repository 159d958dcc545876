# A full port takes newcomers as guests, so that they can renew

2027-01-10

**Problem.** After a power cut under 200,000 controllers, [up to 281 lost their leases](../bugs/full-gateways-cost-stragglers-their-leases.md). Most gateways were full, and a client that is refused backs off for longer each time: 17 s, 27, 43, 68.

**How we knew.** From each gateway's count of connections, in the samples of those runs. Eight of twelve stood at exactly 18,755, which is what 20,000 files seat.

**Options.** Only the last was built.

1. *Let time stand still for as long as a port refuses.* gRPC's back-off grows to two minutes, so that has no useful bound, and a dead holder's lock would lose its own.
2. *Evict a seated client, whose lease is fresh.* That is [the chain of evictions](a-full-port-refuses-the-newcomer.md) again, and it disturbs those who are being served.
3. *Serve a newcomer only its renewal.* It would go on backing off, past its TTL.
4. *Tell the group whose handshake was refused.* That needs a message from gateways, and claims with names, and many are refused before they have a name.
5. *Serve a newcomer in full for a moment, and then send it on.* It has renewed, and it tries the next endpoint at once, as after any connection that worked.

**Choice.** The fifth. Guests may pass the seats by 1/128. One stays for 2 s, or for good if a seat has come free. Then it gets GOAWAY, and its connection is closed a second later.
gRPC dials the same port again at once, so a name at an address is a guest once in 10 s. JSON gets no visit: Keelhaul's clients try every endpoint after a short pause.

**Wrong guesses.** That the second loop of a gateway, queued renewals, or shared passes over history had lost the leases. Gateways answered in 0.1 s while the stragglers were being refused.

## What it does not cure

Guests are for a fleet that has seats somewhere. With two replicas that had 2,906 seats and 22 places for guests, and 3,000 controllers, 94 were left over for good. Before, none of those renewed again in 110 s.
With guests they made 950 visits, but 66 leases still ended: whoever has just been a guest asks often, and whoever has backed off seldom. That was one run each, on a busy machine.

## What it costs

A port that stays full makes up to one handshake a second for every 256 seats, which is a tenth of a core at 20,000. A client that connects to every endpoint, as clientv3 does, has streams broken at a full one, where it used not to get in. Watches resume, but the election service's Observe ends.
A tester found that 6 to 8% of such a client's calls of Lock failed, with one replica of three full. So a guest's Lock and Campaign are refused before they begin, in the words that clientv3 repeats elsewhere.
