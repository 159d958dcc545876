# One flipped flag silenced a watch for good

2027-01-10

**How it showed.** Three times, testers who flipped bits blindly saw a watch stand still for 30 s or for good, while its replica served. Nobody could repeat it.
 Another 1,993 showed nothing. So a developer stopped drawing lots. A test finds every number and flag of the client port and the broker by reflection, about 240, and flips each in turn, under a quick client and a slow one.

**Cause.** Six fields each left a gRPC watch silent with its connection open.

| field | what followed |
| --- | --- |
| a call's `queued` | It seemed backlogged, and only sending lowers that number. |
| a call's `closed`, a connection's `mute` | Replies were dropped, and counted as sent. |
| a call's `finished` | Its handler got no more steps. |
| a connection's `closed` | The looks passed over it. |
| a connection's `paused` | Window updates were not read. On a real socket the witness in the kernel ends that. |

A look checked a connection's windows and made its lists anew, but took its flags on trust, and a stream may last for ever, so no patience ran out.
We cannot show that these are what the three injections hit.

**Fix.** A look adds `queued` up afresh, and holds each flag against what is set with it. Two rules need no known cause. The broker ends the connection of a parcel that has not moved for 15 s
while its client is not what it waits for, one in each poll. And a call whose stream has ended may no longer last, so an errand that is lost hangs it like any request.

A probe that watches through the replica's own port was not built. All six fields belong to one connection, so the probe's own would have passed.

**Test.** `watchcall.TestNoFlipLeavesAWatchStandingStill`, which a new field cannot escape, and `watch.TestAParcelThatDoesNotMoveEndsItsConnectionUnlessTheClientIsSlow`.
Pointers, and the memory of the runtime, TLS and package http, are not flipped.

**Cost.** A stream with a parcel is visited at each poll.
