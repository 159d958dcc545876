# A replica that was behind served a revoked client

2027-01-06

**How it showed.** The check of the promises paused a replica under load and revoked a client. The replica then applied that client's writes for up to
2.5 s. In the review of the client, a flood delayed a revocation by up to 10 s.

**Cause.** The replica's one look at the list waited for its own replay, or behind clients' reads, while new writes were forwarded to others. Having
once read the list, it never doubted it.

**Fix.** A request passes only after a look that began at most half a second before the request came. Otherwise it is held, and after 2.5 s refused.
Looks begin eight times a second whether or not the last has ended, and go ahead of clients' reads.

**Test.** `TestAReplicaThatIsBehindServesNoRevokedClient`, in `internal/frontend/access`.

**Cost.** Where clients show certificates, each replica makes eight reads a second and not four. While a read takes over 375 ms, clients' requests
wait for one; and while reads fail, writes are refused too.
