# A client replaced a link or a device

2027-01-10

**How it showed.** An independent tester gave the three clients a link as their file of members, and then a copy of the null device. Each put a plain file in its place.
So a client that ran as root with `KEELHAUL_MEMBERS_FILE=/dev/null` would have damaged its machine, and a link to a lasting volume kept nothing across a reboot.

**Cause.** A client saves by renaming a draft, and a rename replaces whatever has the name. A follower's file had the same fault.

**Fix.** All three now do as the command line does: they follow a link, and refuse what is not a plain file. They also refuse a link that leads nowhere, which may be to a volume that is not mounted.

**Test.** `TestAClientSavesThroughALinkAndReplacesNothingButAPlainFile` in `test/controllers`.
