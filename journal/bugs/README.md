# Bugs

One page for each bug. Its title says what went wrong, and it opens with the date and four paragraphs: **How it
showed**, which also says who found it, **Cause**, **Fix** and **Test**. **Cost** follows where the fix cost speed or
availability, or changed a format. The bugs that are still open are in [LIMITS.md](../../docs/LIMITS.md).
