# A certificate's renewal cost Python and C their leases

2027-01-09

**How it showed.** An independent tester of the clients ran `cert renew` and then `cert revoke --old`. For up to a second every call was refused as revoked, and up to 9 of 10 locks of 3 s were lost.

**Cause.** Both clients read the files only for a new connection, and took the old connection's refusal for final.

**Fix.** They believe `revoked` only from a connection that was made for that attempt.

**Test.** `TestRevokingARenewedCertificateFailsNoCall`.

**Cost.** A client that is really revoked makes a handshake for each call.
