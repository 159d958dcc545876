# Patroni stayed with a replica that was cut off

2027-01-07

**How it showed.** An independent tester of the clients cut one replica of nine from its peers. The Patroni that used it shut its primary down, and was still asking that replica 70 s later. With etcd it moved within 2 s.

**Cause.** Patroni goes to another endpoint only if a call gets no answer. A member of etcd that is cut off holds the call until it times out. A replica answers 503 at once, and Patroni then asks it again.

**Fix.** If the `User-Agent` is Patroni's, the gateway closes the connection in place of any 503. Other clients still get the answer, which tells them that nothing was executed.

**Test.** `TestPatroniGetsNoAnswerFromAReplicaThatIsCutOff`.

**Cost.** Patroni's log shows a broken connection, and not the reason. If the whole group is out, Patroni gives up 1 to 2 s before its `retry_timeout` of 10 s.
An independent tester of the fix saw outages of 9 to 10 s demote 6 of 34 primaries, against none before. Outages of up to 7.8 s demoted none.
