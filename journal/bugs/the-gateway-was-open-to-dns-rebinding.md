# The JSON gateway was open to DNS rebinding

2027-01-06

**How it showed.** A review of hostile input made a put in plain text with a foreign `Host` and the same `Origin`, as a web page could.

**Cause.** Such a request passes for same-origin.

**Fix.** In plain text a browser must name the replica as localhost, or by its address.

**Test.** `TestGatewayRefusesDNSRebinding`.
