# A founder that hears no later member serves

2027-01-09

- **Run 1.** A group of one grows to three, and confirms a write. The founder is put back to before the change, with its keys and its manifest. It boots while the others are down or out of reach.
- **Run 2.** The group of one never grew. It loses power, and boots at the same time.

The founder has the same bytes and clock in both, and gets no message in either. In run 1 it must not serve. In run 2 every seat is present, so it must serve within 30 s with no operator.
The others may stay away for longer than any wait. A mark elsewhere on the machine goes back with the image. To forbid growth to over twice the founders' number would end the case, and with it groups that start small.

The same holds of any machines that are a majority of an earlier manifest. If a later member is in reach, [they learn of it](../bugs/a-founders-old-disk-served-beside-the-grown-group.md).
Otherwise their boot opens an epoch, and when they meet the real group, that opens a higher one and their writes are set aside.

`TestKnownBugARevivedFounderThatIsCutOffServes` is run 1.
