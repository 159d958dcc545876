# Uneven renewals passed for a wave

2027-01-10

**How it showed.** In [a tester's model](../results/2027-01-10-attempts-on-the-handling-of-waves.md), a healthy fleet renewed leases of 30 s after 12 to 18 s. Leases' time kept standing still, so a dead client's lease would have ended late.

**Cause.** [The rule for stragglers](the-stragglers-of-a-wave-lost-their-leases.md) counts holders that were overdue at their last renewal. With jitter, one in twenty always was.

**Fix.** The census keeps a mean of that count over about a minute, and a wave is what exceeds it. The mean rises slowly, so a wave does not hide itself. The count of holders that are overdue at one time is judged as before.
Our first mean was reset by each pass that found few leases, and so stayed near zero.

**Test.** `TestAFleetThatRenewsAtAboutHalfItsTTLIsNoWave`.

**Cost.** A replica that has just started takes about two minutes to learn the mean. And for a minute or two after a wave, the next must be somewhat larger to count.
