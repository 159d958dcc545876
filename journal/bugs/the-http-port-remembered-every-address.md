# The HTTP port remembered every address

2027-01-06

**How it showed.** A review of the client port connected to the open HTTP port from 500,000 addresses. The replica kept 145 bytes for each.

**Cause.** The port has an access controller of its own, whose review forgets hosts that have gone. Nobody ran it.

**Fix.** The port runs it.

**Test.** `TestHTTPPortForgetsAHostThatHasGone`.
