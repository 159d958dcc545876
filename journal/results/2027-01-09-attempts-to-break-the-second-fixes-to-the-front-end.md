# Attempts to break the second fixes to the front end

An independent tester, a model, ran 8c5499d1 as separate processes on three cores of a busy machine. It found no bug.
Time was short: each case ran once, and many fixes were only read. "Before" is 3aab954.

## What was run

| fix | case | result |
| --- | --- | --- |
| Checks of HTTP/1.1's buffers | 1,980 requests on 400 connections: pipelined, split at random, chunked with extensions and trailers, `HEAD`, `OPTIONS *`, `Expect`, HTTP/1.0, unread bodies, values up to 300 KB | Every status and every closed connection is as before. Bodies were not compared. |
| One read a round for a client | 3,000 plain connections from one host each put 1 KB at the same instant, five times | None of 15,000 failed. The p99 was 290 ms, and 320 ms before. |
| The same | Beside 20 writers of 100 KB | None failed. The p99 was 372 ms, and 322 ms before. |
| Backups beside compactions | Three slowly read backups of 12 MiB beside puts, deletions and constant compactions. In one, the serving replica was paused three times. | Once restored, each had exactly the writers' keys and values at its index. |
| Observers | 689 proclamations, each followed by a request to compact past it, with those pauses | All were heard, in order. |
| Python's changes, JSON's escapes, the list of members | The scripts that first showed the three bugs | All pass. |
| The note of 16-digit revisions | Bit 48 flipped in the copies of the index that follow an epoch in memory, 12 times on each of three replicas in turn. Then all data was deleted. | No false note. The new revisions had 13 digits. |

The backups and the observer were not run on the earlier program, so it is not shown that these cases needed the fixes.

## What was not run

Only read: the salvage by sealed indexes, time-outs from arrival, `/readyz` on a starved replica, turns of handshakes, the effort of reads of history,
history during a restore (791c3b16), rooms for large JSON, the probe of errors, rounded numbers, Python's lines that are no JSON, revoked watches,
the wait for an exiting predecessor, tickets, the note of a founding on several hosts, and the note of 16 digits after a real restore.
Not read: the fix for files that came with another mount (b0f1188a), and the code for the probes' methods.

## Changed tests

| test | verdict |
| --- | --- |
| The judge of roll calls | It excuses an unplaced roll call only while no request is judged, and a new test checks both sides. Sound. |
| `TestBackupThatHistoryLeavesBehindFails` | As strict, for the case that is left. |
| `TestABackupThatACompactionOvertakesBeginsAgain` | As strict on contents. Its helper now sorts, so it no longer checks the order of a backup that began again. |
| `TestATicketIsGoodOnceAndNotForLong` | Stricter. |
| `TestKnownBugAFloodOfRenewalsSlowsHonestWrites` | The same threshold, but **another workload.** The old case, a limited name with TLS and 600 streams on each of four connections beside another name, is gone from this test. |
| `TestAStartGivesUpOnAProcessThatIsNotExiting` | It demands what the expected failure called a bug. That is fair, since its holder is alive. |
| The tests of rotten errors | Detection and the worker's end are now checked apart. No call's answer is checked there. |
| The observer's expected failure | It shows the case that is left. |

The successors of the tests of queue waits, floods of handshakes, large messages' turns and the salvage were not reviewed.

## Arguments

[A flip at the socket](../impossible/see-a-flip-at-the-socket.md): the changed paragraph only narrows the claim, and was not refuted.

## Leads, from reading only

- A stream over HTTP/1.0 has no chunks, so its later messages need not follow a line end within one write. `departure.spoiledBy` looks for that, and seems to leave them unchecked.
- `followEpochs` gives `noteIndex` the view's index without checking its seal. One flip there might leave a lasting note of 16 digits. The flips above did not show it.
- Clients without certificates seem to share one name, and so one read a round and one room for large JSON. A fleet of 20,000 was not tried.
