# The reserve does not retire the old site by itself

2027-01-10

**Problem.** An old site that returns serves until it has the order to retire, and only a running `keelhaul retire` offers that.

**How we knew.** `TestKnownBugAnOldSiteServesUntilItIsRetired` shows it. A review proposed that the takeover sign the order, and that the reserve keep offering it.

**Options.** We thought these through, and built none.

1. `init --reserve-for` signs the order, and the reserve offers it once it is filled. Then every machine of a waiting reserve holds what stops the live site for good, and one thief or one wrongly filled reserve is enough.
2. The takeover signs it. But a restore needs only a client's certificate, and the manual keeps the authority away from both sites. A takeover without the authority would leave things as they are.
3. `retire` hands the order to the reserve, which keeps offering it. This looks sound. The reserve must then store the order and the old members' addresses, follow their manifests, and have a credential that the old site's client ports accept, also those of an earlier program.
   It spares the operator a command that keeps running, but not the command, and a site that is cut off from the reserve still serves.

**Choice.** None yet. Option 3 is the one to build. `retire` now [counts the present members](../bugs/retire-said-retired-while-the-site-served.md), so its success can be relied on.

**Wrong guesses.** That the order could be signed in advance at no risk.
