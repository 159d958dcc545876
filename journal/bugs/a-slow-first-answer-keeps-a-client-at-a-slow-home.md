# A slow first answer keeps a client at a slow home

2027-01-09

**How it showed.** Repeated under the race detector at a load average of about 200, `TestASlowHomeIsLeftWhileItsRepliesKeepComing` failed twice.

**Cause.** A client leaves a home that takes over three times its usual wait, and at first its one answer is the usual wait. If that took over 100 ms, a home of 300 ms is never late,
and then becomes the usual wait itself. A first answer of 120 ms keeps the client there in every simulated run. The failing runs did not record their first wait.

**Fix.** None for the client: it costs time and no answer, and to try other replicas while none is late is what made fleets storm a group.
That test and `TestASlowHomeIsLeft` assume a first answer that is prompt, so they now run in simulated time, with the same delays and limit.

We later built one comparison in a client's life: after 16 waits of over 100 ms, it copied a call that was not late. Two of the tests against storms failed, since a healthy group that is slow then costs each client a connection. The client was also still at its slow home after 30 s. We undid it.

**Test.** `TestKnownBugAClientWhoseFirstAnswerWasSlowStaysAtASlowHome` is expected to fail.
