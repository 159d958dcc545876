# A name is a seat, and a tenure tells its holders apart

2027-01-08

**Problem.** Every table has twelve slots, and a group must be able to replace members for years. A removed machine may come back after its slot has been given to another.

**How we knew.** By reading: nine members and four replacements would use up the slots.

**Options.** Names could have gone on, r13 and beyond, each mapped to a free slot. Then every ballot, log line and status would need a manifest to be read, and ports, which follow from the number, would grow without end.
Or names are used again. The holders could then be told apart by their certificates' generations, but those follow the clocks of different copies of the authority.

**Choice.** Names are r1 to r12. A new member's certificates have a random *tenure*, and the manifest lists it. A founder's is empty, so existing certificates stay good.
The lanes admit only the listed tenure. To consensus a new holder is a replaced machine, which it already handles by incarnations, even on its predecessor's disks.
Manifests travel on connections of their own, which any of the group's peer certificates may open, so a machine that was removed while it was away learns that.

**Wrong guesses.** That manifests would replace `[[replicas]]`. Existing groups edit those addresses, to move a host or to go through a proxy, and each replica may need its own.
So the list stays as an address book, and the manifest's addresses apply to members that it does not name. The founding size stays in the certificates too, since the first keys depend on it.
