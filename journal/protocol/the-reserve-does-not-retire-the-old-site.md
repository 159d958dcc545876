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

**Since then.** A client's file of members [keeps it from going back](../bugs/a-restarted-client-went-back-to-the-old-site.md). We looked at the old site again, and at two more options.

4. The old site is told of its reserve, and asks it at each start and each second. If it waits for an answer, a dead reserve keeps the live site down after every blackout, which is far likelier than a takeover.
   If it does not wait, it serves just when the sites are cut off from each other, which is when a takeover is likeliest to be a mistake. Either way, one machine of the reserve, or whoever answers at its address, could stop the live site for good, unless the answer has the authority's signature. That is option 2.
5. The certificate that restores signs the order. It may delete every key at the old site anyway. But the old site lacks the revocations that were made since it went down, and an order, unlike a deletion, outlasts a restore. So any certificate with all rights that was ever stolen would be enough.

Option 3 removes no wrong answer that a running `retire` leaves. Each of the others gives a way to stop a healthy region, in exchange for one command in a procedure that an operator already follows by hand. We judge that the greater risk.

A second reader found one more option, which is not built and which these objections do not meet: the old site only pauses, for as long as a majority of the reserve says under TLS that it has taken over. It is the next to try.
