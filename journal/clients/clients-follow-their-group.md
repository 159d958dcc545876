# A client shows the checksum of the members that it knows, and is told if they differ

2027-01-10

**Problem.** Python and C used only the addresses that they were given, and Go forgot the others at a restart.

**How we knew.** When a tester had replaced five machines, all 200 controllers were offline beside a healthy group.

**Options.** (1) A call for the members, made now and then. (2) Tell each connection once, as over gRPC. (3) The client sends a checksum, and an answer has the list if that is wrong. Only the last was built.

**Choice.** (3). It costs about 20 bytes a request and no timer, a device that only watches learns too, and it heals from any state on either side. (2) fails behind a proxy that pools connections.
The list is in the body, which the digest covers. The header has no `Keelhaul-` in its name, since earlier replicas refuse those.

**Wrong guesses.** We first tried the spare endpoints once in each round. With nine members that hang and a dozen spares, that could take minutes to reach the one that works. They now alternate after the first round.

## Details

- **Learnt addresses may be useless,** behind a tunnel, and given ones may be dead for good. Either kind costs a second each if it hangs. So there are *usual* endpoints and *spares*.
  The members become the usual ones once one of their own addresses was given or has answered. Only the usual ones count towards "most endpoints refuse us".
- **A group that has never changed tells a new client nothing,** so that proxies are not bypassed. One with a single port does tell, since its clients may have only a DNS name.
- **The file names the group.** Old addresses get reused, and a count of endpoints after a reboot could otherwise choose the group that has them now.
- **The file's checksum covers the client's configuration.** Without that, a device that is pointed at another region would go back to its old one.
- `only_endpoints` turns all this off. It spares a client behind a proxy its attempts at the members.
- **A count of endpoints ended too soon.** On starved cores, a stranger and one of ours answered, the third took over half a second, and the calls were refused. A disagreement now waits 3 s.
  If only the stranger answers within half a second, a client with no id still joins it. A longer wait there would delay every client whose other endpoints hang.
