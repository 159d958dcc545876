# The HTTP API dropped a safeguard that was in the wrong place

2027-01-09

**How it showed.** A tester gave a write a safeguard in a place where the API does not look, and the answer was 200. The write had run without it. A caller who puts a sequence in the URL, or a fence in a header, believes that it is protected.

**Cause.** The body's fields were strict from the start, but nothing looked at the rest of a request.

**Fix.** What is given is used or refused. A query and a trailer are always refused. Headers cannot all be, since proxies and libraries add their own. Refused are those that bear Keelhaul's name and are not read,
those that are named as one of our safeguards is, and the standard ones that guard a request: conditions, `Idempotency-Key` and other digests. A second `Keelhaul-Group` is refused too, since only the first was compared.
etcd's JSON refuses only headers with Keelhaul's name. It still passes over unknown fields, as etcd does, because newer clients rely on that.

Package http gives a trailer that was not announced only to its own copy of the request, so the listener makes the map before it copies.

**Test.** `TestASafeguardInTheWrongPlaceIsRefused`.

**Cost.** A program that sent a query to defeat caches, or `Idempotency-Key` to make its library retry, must stop. The changelog says so.
