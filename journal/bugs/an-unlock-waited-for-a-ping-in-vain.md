# An Unlock waited in vain for a ping

2027-01-10

**How it showed.** A tester of the clients saw an Unlock of clientv3's mutex free nothing, with no fault. Its [ping](a-late-delete-ended-a-mutexs-next-hold.md) waited behind a large reply on a thin link. A reviewer also noted that a mutex whose lease has a short, chosen ID had no guard against a late delete.

**Cause.** The replica knew a hold only by its key and token, and a mutex's key only by the length of its name. So it had to ask the client each time, and gave that 4 s.

**Fix.** The state machine notes on each place the connection and the call that last took it. A delete that came later on the same connection cannot be meant for an earlier hold, so it needs no ping. On another connection the replica pings for as long as the call lasts, up to a minute, and then names that take.
The note also says what is a place, whatever its lease's ID. A service that deletes its registration is no longer pinged. A late delete now also spares a hold that a later Lock has taken up, which has the same token.

**Test.** `TestAnUnlockOnTheConnectionOfItsLockNeedsNoPing`, `TestAMutexWithAShortLeaseIDIsSparedALateDelete`, `TestAReleaseEndsOnlyAHoldThatItsLineTookBefore`.

**Cost.** A delete of any key whose last part is a number in hex now has a goroutine, where one of under 11 digits ran on the loop.

**What is left.** An Unlock on another connection, which its client gives up before it answers the ping, frees nothing. The client has an error, and must repeat it. `TestKnownBugAnUnlockWhosePingIsNotAnsweredFreesNothing` shows that.
The replica sees the same as when that client has locked again meanwhile. A mark on each lease would tell a first hold from the others, but a loss can drop the mark, and it helps no lease that locks twice.
