# A trail said that it was whole from before it began

2027-01-10

**How it showed.** A tester of the operator's tools enabled a trail through a far replica, beside writes. Some that were sent up to 0.22 s after the end of "the prefix was not audited" had no record.

**Cause.** That gap ended at the time on the request's label. Writes can overtake the request on its way to the log.

**Fix.** If the index has moved since the label was made, the trail says so, and reads show an open gap. The next vote that was timed after those writes had applied appends the gap's rest.

**Test.** `TestWritesThatOvertakeATrailsStartLieInAGap`.

**Cost.** On a busy group an enable leaves a second line of `incomplete`, and costs a round of votes. A mirror's cut from before that vote lacks the line.
