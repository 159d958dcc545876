# A volume that arrived during a look seemed empty

2027-01-08

**How it showed.** `TestFilesThatCouldNotBeReadAtTheStartAreCheckedLater` failed once on a busy machine: a late volume had another group's log, and that group's checkpoint was not set aside.

**Cause.** `List` and `Open` found nothing, and then asked whether a link led nowhere. If the volume came between the two steps, they reported an empty directory or a missing file.
The check of whose files they are could then pass on an empty log. That explains the failure, though it was not seen again.

**Fix.** Once the link is known to lead somewhere, they look again.

**Test.** `TestAVolumeThatArrivesDuringALookNeverSeemsEmpty`, which failed at once without the fix.
