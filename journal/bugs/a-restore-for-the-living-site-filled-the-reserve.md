# A restore that was meant for the living site filled the reserve

2027-01-10

**How it showed.** A tester of the recovery tools gave `restore - --replace` the endpoints that the manual gives clients: both sites'. 5 of 18 restores went to the reserve, and exited 0. Both sites then served, and each got about half of the later writes.

**Cause.** The command took whichever site answered one probe. It asked before a takeover only on a terminal, and "took a script at its word", though the script had said nothing of a takeover.

**Fix.** A waiting reserve needs `--take-over` or `--drill`, or a person's yes. `--take-over` is refused anywhere else. Each endpoint is asked for its site, which `Members` now gives, and two sites are refused.
A silent endpoint passes only if a site that answers lists it as a member. Otherwise a reserve that had taken over, and was away for a moment, would let the restore go to the old site.

We thought of leaving a script's takeover as it was, if all its endpoints were the reserve's. But a nightly drill that loses its `--drill` is just such a script.

**Cost.** A script that takes over must add `--take-over`. A dead replica that is listed under another name than its configuration's must be left out of `--endpoints`; finding that out takes 10 s.

**Test.** `TestAReserveTakesOverOnlyIfThatIsAskedFor`, `TestARestoreRefusesTheEndpointsOfTwoSites`.
