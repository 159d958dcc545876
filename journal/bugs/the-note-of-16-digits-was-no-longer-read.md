# The note of 16 digits was no longer read

2027-01-09

**How it showed.** The author of [landmarks](../protocol/the-last-epoch-is-kept-beside-the-keys.md) said so, and a tester confirmed it. A group with that note, which lost its data before it had kept a landmark, went on from 13 digits.

**Cause.** Landmarks replaced the code that read the note along with the code that wrote it.

**Fix.** The note overrules `short_revisions` again. Nothing writes it.

**Test.** `TestAnEarlierReleasesNoteOf16DigitsStillRaisesTheIndex` in `internal/server`.
