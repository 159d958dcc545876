# An old site that starts after 30 days outranks its reserve

2027-01-10. **Open.**

**How it showed.** A tester moved both sites' clocks on by 32 days after a takeover, and started the old site, which had not been retired. Its epoch was the higher. Clients that had met the reserve took its stale answers, and refused the reserve afterwards.
Since [the file of members has the epoch](a-restarted-client-went-back-to-the-old-site.md), a restart no longer cures that.

**Cause.** The reserve's clock leads, but its epoch is fixed when it opens, and a healthy group opens none. The old site's roll call takes the present time.

**Fix.** None yet, and none was built. Clients could be given the site's succession, as gateways are, and keep that in their file. That would not keep fencing tokens in order. A reserve that opened a lossless epoch every week would, but each epoch ends watches and delays locks.
The manual says to retire the old site within 30 days, or keep it off.

**Test.** `TestKnownBugAnOldSiteThatStartsAMonthLaterOutranksItsReserve`.
