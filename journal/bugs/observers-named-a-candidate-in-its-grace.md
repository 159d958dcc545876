# Observers named a candidate in its grace

2027-01-09

**How it showed.** As an expected failure, after an independent tester of locks had seen it after a restore. After a roll call, Leader and Observe named a candidate whose Campaign still waited for a forgotten leader.

**Cause.** The candidate's key is put at once, since its transaction may be a registration.

**Fix.** A first key that is from after the loss is no leader until its lease's TTL has been waited out. The Election service says that there is no leader, or sends nothing yet. The read by which clientv3 finds the leader waits, if the key has a candidate's note.

An Observe of clientv3's that found no key watches the prefix, and takes the first put for the leader's. That [stayed open](../impossible/tell-a-candidate-from-a-registration.md) until [the put itself waited](a-candidate-joined-just-as-an-epoch-opened.md).

**Test.** `TestACandidateIsNamedOnlyAfterTheGraceOfABlackout`, and `TestABlackoutHoldsUpNoReadOfAnEarlierLeaderOrOfARegistration` for the other side.

**Cost.** After the first epoch, each such read takes up to two more. In a grace it can wait for a TTL.
