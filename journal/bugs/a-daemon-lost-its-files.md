# A daemon lost its files

2027-01-10

**How it showed.** A tester of the clients found it. With relative paths for TLS, as the manual exports them, a follower in C or Python got no further setpoint once its program had called `daemon` or `chdir("/")`. It logged `certificate`.

**Cause.** The files are read again for each connection, so that a renewed certificate needs no restart, but by the path as it was given. So were a follower's file and the file of members. Go had the same fault.

**Fix.** Each client makes a path absolute when it is given. Links are not resolved, since a renewal may replace one.

**Test.** `TestRelativePathsOutlastAChangeOfDirectory` in test/controllers.
