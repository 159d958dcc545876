# Followers repeated refused reads

2027-01-10

**How it showed.** A tester of the clients found it. In an overload, a program in Python or C that followed 100 keys had 733 to 2,110 reads refused when 400 were due.

**Cause.** A follower read again at once after an unavailable read, since such a read had always used up its time. But once a client's retries are spent, a refused call ends at once.

**Fix.** After a failure, the next read begins 1 to 2 s after the last one began, then 2 to 4 s, and then 4 to 8 s, or at the refresh if that is sooner. A read that used up its 10 s has waited enough, so an outage ends no later than before.

**Test.** `TestAFollowerBacksOffWhenItsReadsAreRefused` in test/controllers. Since a refused call waits, only `TestAFollowerWithAShortTimeoutBacksOff` reaches this pause.

**Cost.** After an overload, a follower may have its value up to 8 s later.
