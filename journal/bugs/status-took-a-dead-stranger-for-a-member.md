# Status took a dead stranger for a member

2027-01-09

**How it showed.** [An earlier fix](status-hid-a-dead-region.md) left it open: `status --http` exited 0 for a list in which another region's dead replica took the place of a member.

**Cause.** A silent address was excused by the length of the list alone.

**Fix.** `/status` lists the members' HTTP addresses. A silent address is excused only if it is one of them, or resolves to one.

**Test.** `TestStatusOfAddressesHidesNoGroup` in `cmd/keelhaul`.

**Cost.** Through proxies, one silent address fails the command.
