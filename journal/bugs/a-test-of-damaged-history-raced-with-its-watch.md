# A test of damaged history raced with its watch

2027-01-08

**How it showed.** CI failed in `TestHistoryThatIsDamagedAfterItsCheckIsNotSent`, with the very error that the test wants.

**Cause.** The test first waited for the notice that its watch was created. If the damaged history was read before that, the stream ended without the notice, which is right. That happened in 244 of 20,000 runs at ad3443f, and in 927 now, on a busy machine.

**Fix.** The test lets the notice come or not. It still demands the error, and no event. None of 20,000 runs failed.

**Test.** The same.
