# A flip could let a rounded number pass

2027-01-09

**How it showed.** An independent tester of the clients found by reading that the refusal of numbers that Lua has rounded rests on a regular expression.

**Cause.** That is compiled into memory which nothing checks.

**Fix.** The search is code.

**Test.** `TestNoRegularExpressionJudgesARequest` and `TestRoundedNumbersAreFound`.
