# Observers named a candidate that had been refused

2027-01-09

**How it showed.** The author of [the rule for stale keys](../clients/no-call-wins-by-a-stale-key.md) suspected it, and a tester confirmed it. clientv3's Campaign leaves its key when it fails.
Once the grace was over, Leader and Observe named that key, though its client had been told that it does not lead.

**Cause.** The refusal counted only during the grace. And the note is read after the front, so a key that went in between seemed to have none.

**Fix.** A refused key is never named. If a stale key has gone since the front was read, the front is read again.

**Test.** `TestARefusedKeyIsNotNamedAfterTheGraceEither`.

**Cost.** clientv3's `Leader` waits for as long as such a key is the first.
