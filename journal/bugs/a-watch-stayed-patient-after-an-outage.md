# A watch stayed patient after an outage

2027-01-07

**How it showed.** An independent tester of watches saw a client that only watched go on 33 s after an outage of a majority had ended. We paused five of nine replicas
for 45 s and resumed one: the last of 24 watchers heard of a write after 33 s. With all nine paused and five resumed it was 37 s. If all came back, it took under a second.

**Cause.** A watch that had met [more silent replicas than a minority has](a-watch-grew-patient-with-dead-replicas.md) blamed the link, and from then on waited 12 s for each. An outage
looks the same, and a minority that stayed silent afterwards could cost 48 s.

**Fix.** Only the one replica after each majority of silent ones gets 12 s, and the others 3 s. So four in a row cost at most 21 s, and the pauses between connections at most
6 more. In the same two cases the last of 40 watchers took 13 and 14 s.
An independent tester of that had a slow replica and a silent one, and the 12 s always fell on the silent one, so the watch never opened. After many rounds it now falls on every eleventh.

**Test.** `TestAWatchAlonePassesASilentMinorityAfterAnOutage`, in `client`. `TestAWatchOpensOverALinkThatIsSilentForLongerThanItsFirstPatience` and `TestEveryEndpointGetsAWatchsLongestWaitInTheEnd` hold the other side.

**Cost.** On a link so slow that no byte arrives for 3 s, each replica that is really down can cost a watch of nine 12 s more than before.

**A second fix.** The first made such links worse after a long outage, since only every eleventh try then waits long enough. An independent tester of it saw a watch with one slow endpoint go on after 49 to 63 s, against 12 to 23 before,
and one with a slow and a silent endpoint after up to 237 s. We kept the fix, since the old delay hit ordinary links.
A smaller prime for a shorter list was tried, and undone. An independent tester found that it brought one slow endpoint back to 13 to 25 s. But with one fast endpoint the median rose from 2 to 7 s, and twelve watches
with a slow, a silent and a refusing endpoint took up to 411 s, against 243. Probably each watch counts its own tries, and the hastiest breaks the connection that they share. The count would have to be the client's.
So a watch whose longest wait was in vain now breaks no more connections. It makes a call, which waits for several replicas at once, and then gives its longest wait to the one that answered. That replaces the eleventh try and its test.
In 125 simulated runs each, watches with up to three endpoints went on within 30 s, and with eight silent ones within a minute. `TestAfterALongOutageWatchesSoonFindTheirOneSlowEndpoint` shows it. A lone endpoint whose connection hangs is then tried every 10 s, and not every 3.
