# A gateway dropped an ordinary edit of its flags

2027-01-10

**How it showed.** A tester gave a gateway's file of flags a comment, quotes, a space after a comma, a last comma or a continued line. Each time it went on with its old flags, and its log did not say what to change.

**Cause.** The file was split at white space, and whatever then failed to parse counted as damage.

**Fix.** All five are read as they were meant. A flipped bit that makes one of them keeps the file's length, and so still counts as damage.

**Test.** `TestAGatewaysFlagsAreReadAsPeopleWriteThem`.

**Cost.** A value in that file cannot have a quotation mark.
