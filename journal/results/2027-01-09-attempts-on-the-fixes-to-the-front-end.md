# Attempts on the fixes to the front end

2027-01-09

An independent tester, a model, tried 564d684, 3789953, 8b9b613, 78065cd and 060737c for a quarter of an hour. It ran real replicas on a busy machine, and compared them with 5f26434.
It found one regression, and no false alarm of damage, wrong answer or stalled watch.

## The find

One client's large requests held up other clients' transactions, since all second readings of many parts shared one mutex.
Forty connections sent 3 MB of JSON with 1.5 million commas, over and over, while another client sent transactions of 100 puts in JSON.

| | median transaction | longest | large requests answered |
| --- | --- | --- | --- |
| 5f26434 | 0.15 s | 0.29 s | 163 of 304 |
| 060737c | 5.6 s | 10.5 s | 1 of 189 |
| bb729e6, with a mutex for each size | 0.16 s | 0.39 s | 0 of 126 |

With twelve connections the medians were 0.07, 1.6 and 0.006 s, and all large requests were answered. With spaces for the commas, 060737c took 0.05 s. Requests of one size still wait for each other.

## What held

- 5,001 random requests in gRPC and JSON, to both versions: fields shuffled, repeated, unknown or cut short, and padded numbers. 122 answers differed, all to locks and elections in JSON. The eight that were read differed only in spaces.
- Ranges, streams, snapshots, history and one deletion of 40,012 keys, twelve of them of 1 MiB.
- gRPC and JSON under TLS with four offers of protocols, in records of one byte, three or all, and after 29 s of silence. JSON needs more than an offer of `h2` alone.
- A JSON watch under TLS that read nothing for over 23 s still got its 4,000 events.
- An earlier tester's load and checker under TLS: 12,836 puts and 105,275 events, across twelve kills, pauses, resets and cuts.
- Four kinds of lock across five blackouts, and watches and locks across restores and old disks.

## What changed

Of 240 odd HTTP requests, these have new answers.

| request | before | now | etcd |
| --- | --- | --- | --- |
| Unlock, Leader or Resign with no body | 400 | as with `{}` | decoded as an empty request |
| GET of `/v3/watch` or `/v3/lock/lock` | 404 | 501 | 501 |
| POST of `/health` (the other probes changed alike) | 405 | 404 | 405 |
| `/v3` (and `//` alike) | 307 | 404 | 307 |

Proclaim with no body changed like Resign. Lock now takes a blank or empty chunked body, but refuses one of length zero, which etcd takes. Replies about locks lost their spaces and last newline.

In one noisy run, history took 2.1 times the processor time, RangeStream 1.8, and a large read in a transaction or JSON 1.5. 87 observers of a 1 MB value took a worker to 255 MiB, from 174.

## The changed tests

None is weaker for code that still exists.

- The four expected failures that became tests demand as much or more.
- The moment "first copy" went with that copy. The test of JSON's encoder moved to `vetted` whole. The rest follow new signatures, or add cases.
- `TestARottenTableOfRoutesSpoilsNoCall` damages a table that is now unused, so it only guards against its return.
- The test of a watch that is never woken does not reach the closing of its connection. `TestProbesHeedAStricterCheck` would pass if the server did not set `Probe`.

## The arguments

These were judged by reading.

- [A late write](../impossible/tell-a-late-stock-write-from-a-new-one.md): the conclusion stands, but its two runs do not prove it. A replica that sent an HTTP/2 PING before the write would tell them apart. The network must hold up the last message that the replica waits for.
- [A flip at the socket](../impossible/see-a-flip-at-the-socket.md): it proves less than its expected failure covers. `MSG_PEEK` reads the kernel's copy twice, which would show a flip in the process's buffer. The page admits that TLS could be covered. So those cases are unfixed, not impossible.
- [A watch's header](../impossible/give-a-header-that-is-safe-to-resume-from.md) and [a deleted holder](../impossible/tell-a-holder-at-once-that-its-key-is-gone.md): not refuted.

## Leads

- By reading, a request waits for its second reading even after its client has gone. Protobuf of over 512 bytes in an unusual encoding takes the same turns.
- The client port's `/health` now also fails while the replica is busy for 1.5 s. A supervisor that takes it for liveness would restart busy replicas.
- Not run: flipped bits, probes during a restore, clients in Java or Node, and a large control frame.
