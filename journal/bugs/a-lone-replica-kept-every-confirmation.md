# A lone replica kept every confirmation

2027-01-08

**How it showed.** In the dump of a simulated group of one, which had failed for another reason, the list of unsent confirmations had every entry since the start.

**Cause.** The list is emptied after a heartbeat to everybody. With no peer to send to, the function returned before that. So a group of one grew by about a hundred bytes for each entry, until its state was next loaded.

**Fix.** The list is emptied whether or not anybody was sent it.

**Test.** `TestLoneReplicaKeepsNoConfirmationsForPeers`, in `internal/lab/sim`.
