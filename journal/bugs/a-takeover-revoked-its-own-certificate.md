# A takeover revoked its own certificate

2027-01-10

**How it showed.** A tester of the operator's tools renewed `client` at the old site, and revoked its old certificates. A restore with the reserve's `keys/client` then gave the reserve the list, and was shut out by it. Even a drill left the reserve so.

**Cause.** The reserve's certificate has the name `client` too, and the manual said to use that one.

**Fix.** The command refuses before it gives a list that revokes it, and names the certificate to use: the old site's latest, which is good at both. The manual now says to use that.
We thought of giving the reserve's certificate another name, or a later era. But it has all rights at the old site too, and `cert revoke client` there would then say "Revoked" while it was still served.

**Test.** `TestATakeoverDoesNotShutItselfOut`.
