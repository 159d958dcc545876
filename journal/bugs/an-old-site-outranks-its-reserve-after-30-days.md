# An old site that starts after 30 days outranks its reserve

2027-01-10. Mended for Keelhaul's clients that have met the reserve. **Open** for stamps and fencing tokens.

**How it showed.** A tester moved both sites' clocks on by 32 days after a takeover, and started the old site, which had not been retired. Its epoch was the higher. Clients that had met the reserve took its stale answers, and refused the reserve afterwards.
Since [the file of members had the epoch](a-restarted-client-went-back-to-the-old-site.md), a restart no longer cured that.

**Cause.** Clients told the sites apart by their stamps, and stamps follow clocks. The reserve's clock leads, but its epoch is fixed when it opens, and a healthy group opens none. The old site's roll call takes the present time.

**Fix.** Clients compare successions, as gateways do. A reserve names its own in a gRPC stream's headers, with a check, and beside each stamp in HTTP. A site that names none is the first, whatever program it runs.
A client takes a succession only with an answer, which a waiting reserve never gives, and then refuses every lower one. Its file has that number in place of the epoch, so no stamp outlasts a restart. An epoch in a file is ignored.
A gateway names the site that it has reached. When that changes, it ends each stream of calls once that is idle, since headers come only once.

**Options that lost.**

- To keep the epoch in the file too, for sites that name nothing. A client that had first met the late old site would still have been shut out after a restart.
- A lossless epoch at the reserve every week. That would keep tokens in order too, but each epoch ends watches and delays locks, and it fails if the reserve was off for a month.
- To take the succession from any response of a Go watch. No linearizable read stands behind those, so it counts only in the epoch that the watch already has.

**Still open.** The late old site's stamps and tokens are the higher, so equipment that fences by token prefers its holders.
A client that meets it before it has met the reserve refuses the reserve until it restarts, since a running client's stamps never fall.

**Test.** `TestClientsRefuseAnOldSiteWhoseStampsAreHigher`, `TestAGatewayTellsItsClientsOfATakeover` and `TestFilesOfMembersOpenWithAndWithoutAnEpoch`, in all three languages. They raise the old site's stamps by a restore, which needs no false clock.
`TestKnownBugAnOldSiteThatStartsAMonthLaterOutranksItsReserve` shows what is left.

**Cost.** A reserve's HTTP replies and lines are 17 bytes longer. The file is no longer written at each epoch. A client that has met an upgraded replica of a reserve refuses those of its replicas and gateways that still run an earlier program.
