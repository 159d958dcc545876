# One flip in the group's name cut a client off for good

2027-01-06

**How it showed.** The review of the client flipped a bit in the header `keelhaul-group`, and the review of memory flipped one in a replica's copy of
it. The client then refused every sound replica as another group's.

**Cause.** The first name that a client met was believed for ever, and had no checksum.

**Fix.** The name travels with a checksum. The replica has two copies of the name, and a checksum from its start that decides between them.

**Test.** `TestADamagedNameOfTheGroupCostsOneConnection` in `client`, and `TestTheNameOfTheGroupOutlivesRotInAnyCopy` in
`internal/frontend/nativeapi`.

**Cost.** A new header. The client needs a replica that sends it.
