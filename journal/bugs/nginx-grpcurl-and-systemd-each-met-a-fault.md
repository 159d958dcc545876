# nginx, grpcurl and systemd each met a fault

2027-01-09

**How it showed.** A tester tried the programs that stand around a group. Behind nginx's defaults, a follower got a new setpoint after 9 s. grpcurl could not resolve etcd's KV or Lease.
The nightly backup skipped 28 March in Berlin, needed systemd 251, and left only a link in `/var/lib/keelhaul-backup`, so that a volume mounted there stayed empty.

**Cause.** nginx buffers a reply unless it is told not to. etcd's descriptors import each other by whole paths, but register under bare names, so reflection could not send the imports.
02:00 does not exist on the night that summer time begins, `%d` is new in systemd 251, and `DynamicUser` keeps its files under `/var/lib/private`.

**Fix.** Both APIs in JSON send `X-Accel-Buffering: no` with a stream. Reflection links a file anew if it has an import that leads nowhere; it keeps no copy, which could rot.
The timer goes by UTC, the unit uses `$CREDENTIALS_DIRECTORY`, and the package makes a user for it.

**Test.** `TestAWatchAsksAProxyNotToHoldItsLinesBack`, `TestReflectionDescribesAServiceWithAllThatItImports`, and the step `deploy`, which asks systemd for the timer's run in that night. The real nginx and grpcurl were tried once.
The unit has only been verified, and not run: that systemd moves the earlier files out of `/var/lib/private` is read from the messages in its library, and was not seen.
