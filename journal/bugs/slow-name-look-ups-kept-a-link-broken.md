# Slow name look-ups kept a link broken

2027-01-08

**How it showed.** An independent tester made each look-up take 5 s, as it does while the first name server is dead. A connection between replicas that broke was still missing after 40 s,
and `keelhaul status` said that no replica served.

**Cause.** The dial's timeout of 1 s, and that of `status` of 2 s, also covered the look-up, which is not ours to hurry.

**Fix.** `lookup.ThenTimeout` starts the time at the first attempt to connect. The look-up has 12 s of its own, which is enough for two dead name servers, and
less than the 16 s after which a link counts as stuck.

**Test.** `TestTimeCountsFromWhenTheAddressIsKnown`. The tester's script, which needs a C compiler for its resolver, fails both checks without the fix and passes with it.
