# A second `up` said that its group was serving

2027-01-09

**How it showed.** An independent tester of the operator's tools ran `keelhaul up` twice. The second said that the group was serving, though none of its replicas had started. With another directory, writes would have gone to the first group.

**Cause.** It asked the ports, and the first group's replicas answered.

**Fix.** It first waits for each data directory and port, as a replica does, and fails if a stranger has a port, or if all directories stay in use.

**Test.** `TestASecondUpDoesNotTakeTheFirstsReplicasForItsOwn`.

**Cost.** Beside a replica that was started by hand, `up` starts 10 s later.
