# A watch waited for ever at another authority's group

2027-01-09

**How it showed.** It was a listed fault. If a group with a new authority took over the addresses, a watch of the Go client neither went on nor ended.

**Cause.** A failed handshake counted as a replica that is down.

**Fix.** Once the client has met its group, a certificate of an unknown authority counts as another group's. If most endpoints show one, the watch ends with `ErrOtherGroup`.

**Test.** `TestAWatchEndsAtAGroupOfAnotherAuthority`.

**Cost.** A proxy that intercepts most endpoints for a moment also ends the watches.
