# One client that opened very many watch streams held up other clients' events

2027-01-06

**How it showed.** An independent tester of the promises opened 64,000 watch streams at once, with a limited certificate. Another name's events on that replica came 4 to 12 s late.

**Cause.** Opening a stream, creating its watch, answering and closing each take the broker's mutex. Up to 30,000 goroutines waited for it, and the feed waited behind them all, each time.

**Fix.** Only eight of one client's goroutines wait for that mutex, and the rest wait for a place among those (`watch/lobby.go` `lock`). A stream's barriers also count as requests of
its client's, so that the queue keeps room for others. In the same case on four cores of one busy machine, the slowest event went from 4 to 8 s to under 1 s. An independent tester, on a busier machine, measured 1.2 and 2.6 s.

**Test.** `TestFewOfOneClientsStreamsWaitForTheMutex`.

**Cost.** None was measured. About one name in a thousand shares its places with a given other. A few of the other client's puts can still be refused, unexecuted, as the flood begins.
