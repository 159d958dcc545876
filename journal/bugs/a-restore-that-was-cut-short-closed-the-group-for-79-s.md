# A restore that was cut short closed the group for 79 s

2027-01-10

**How it showed.** A tester of the core interrupted `keelhaul restore --replace` while 300 controllers renewed their leases. Writes were refused for 79 s, where 20 are promised.

**Cause.** A restore refuses renewals, so every holder became overdue, and leases' time stood still for a whole minute. The restore's own lease, whose end opens the state again, runs on that time.

**Fix.** A closed state counts no holder as missing. The reset that opens it gives each lease its whole TTL anyway. The tester's run now takes 20 s.

**Test.** `TestNoTimeStandsStillForARestoreThatWasCutShort`, also with time standing still when the restore begins.

**Cost.** None. Only a replica's own timers changed, and not what an entry does.
