# The formats changed, and their versions did not

2027-01-06

**How it showed.** A review of the changes since the release: the hashes that name data, the messages and the effect of
some entries had changed, and the golden files had been written anew under version 1.

**Cause.** Besides that slip, only a *later* format was left alone. An earlier one looked like damage, and so did the files
of a released group under a new group's keys. The released keys were refused with advice that could not help.

**Fix.** Both formats are 2. A replica is `outdated` on its group's files of any other format. It renames another group's
files of format 1, as it does any other group's. It refuses keys of format 1 with a pointer to
[the procedure](../../deploy/REFERENCE.md#from-format-1), which was run on real processes, and back again.

**Test.** `TestEarlierFormatIsLeftAlone`, `TestAnEarlierGroupsFilesAreSetAside` and `TestEarlierKeysAreRefusedWithAdvice`.

**Cost.** There is no rolling upgrade from format 1. It takes a backup and a restore into a new group, and so an outage, a new
epoch, and new certificates for all clients. Past revisions are not carried over.
