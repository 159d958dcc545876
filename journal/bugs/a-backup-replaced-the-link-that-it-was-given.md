# A backup replaced the link that it was given

2027-01-08

**How it showed.** An independent tester gave `keelhaul backup` a link to another volume. It exited 0, and the volume kept last night's file. As root it would have replaced `/dev/stdout`, and `-` made a file of that name.

**Cause.** The check followed the link, and the rename replaced it. The authority wrote certificates and keys in the same way.

**Fix.** `userfile.Target` follows links, and refuses all that is not a plain file, for `backup`, `export` and `cert`. A link that leads nowhere is refused too, since its volume may not be mounted.
`backup` streams to a pipe, and to standard output under any name, and then reports on standard error. `google/renameio` was not taken: the fault lay in choosing the name, and the file is read back between its sync and its rename.

**Test.** `TestABackupGoesWhereItsPathLeads` in `internal/cli`, and `TestARenewalGoesWhereALinkLeads` in `internal/config`.
