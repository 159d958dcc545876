# A watch of Python's etcd3gw is silent after an outage

2027-01-06

**How it showed.** An independent tester of the clients cut a replica from its peers for 3 s. A watch of etcd3gw on that replica got no event ever after, and its program saw no error. Against etcd it went on.

**Cause.** A replica that has not been serving for a second ends its watch streams with an error, so that their clients go elsewhere. etcd keeps them open, unless they require a leader.
etcd3gw reads a watch on a thread of its own, which passes on only events. An error or the end of the stream ends that thread, and nobody is told. It is as silent with etcd once that restarts.

**Fix.** None that we know of. Nothing that a replica can send makes this client tell its program, so only a stream that stays open would help. But that streams end is
[promised](../../docs/PROMISES.md) (P47), and clients that do resume would then be silent for as long as their replica is cut off. Nothing in a request tells etcd3gw from other programs in Python.
Nor would an open stream outlast a new epoch, or the replacement of a worker.

A line with both an error and a result would get past etcd3gw, and tell a client that reads errors. But the stream would have to stay open, and a program that uses the same library for HTTP and resumes when its stream ends would stay at a replica that is cut off. The promise is made to that one.

**Test.** `TestKnownBugAWatchThatIgnoresErrorsIsSilentAfterAnOutage`.
