# A volume that came late escaped the checks of its format and group

2027-01-06

**How it showed.** A tester followed the upgrade from format 1, with data directories behind links whose volumes came 4 s after the
start. Nothing was set aside, and 14 of the old group's 15 files were overwritten.

**Cause.** The checks for another format and another group run at the start, and took a link that led nowhere for an empty directory.
The log writer then waited for the link, and used what it found.

**Fix.** A replica stands by, before those checks, while the link to its log or its mark leads nowhere. Other errors cannot be waited
for there, since a replica with a bad file must join to be repaired, so they still escape the checks
([since mended](files-that-gave-an-error-escaped-the-check-of-their-format.md)).

**Test.** `TestALateVolumeIsCheckedBeforeItIsUsed`.

**Cost.** While it waits for the volume, the replica answers only on its HTTP port, and its peers count it as absent.
