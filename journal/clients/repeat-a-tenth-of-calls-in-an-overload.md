# In an overload, a client repeats only one call for every ten answers

2027-01-09

**Problem.** [The server's rule](one-rule-for-overload.md) needs clients that stop at a final refusal. Ours did not. Go's tried again after 8 ms, until its deadline, and Python's and C's after 30 to 60.
Go's limit of 1,024 refused calls is for one client, and a fleet has a client in each process.

**How we knew.** A tester offered twice the peak through 2,000 Go clients. They got 1,700 prompt answers a second, and a stall of 5 s did not end, even with a server that refused old calls.
Ending each refused call at once gave 13,000 and 18,000. In our model, clients that only back off, from 300 ms, leave 31% of the possible calls prompt, against 98%.

**Options.** (1) Back off further, and never give up. Each call is then still sent four or five times, and most answers go to calls that are late. (2) End a call at any refusal. A burst or an election would then fail calls.
(3) End it at a final refusal. A lone command would then fail at the first. (4) The same, with a budget of retries, as gRPC has.

**Choice.** The fourth, in all three clients. A client has three retries to spare, and earns one for every ten answers. A renewal, a revocation and a wait for a lock never give up, and pause for at most seconds.
A renewal pauses for at most a quarter of what its lease has left. Go's API has a new field for a final refusal, `overloaded`. After one, the client does not change its replica, which would cost a handshake.
In a test that refuses half of 300 calls, Go's client sent 590 requests before, and now sends at most 333.

**Wrong guesses.** That a limit within one client, and a pause that doubles, were enough for a fleet.

**It is not enough.** In one run on the rig, 2,000 Go clients offered five replicas twice their peak, and 2% of that was served within 300 ms. Most calls did fail as busy, but the generator spent 1.5 ms on each answer.
Most of that was the handshakes of scouts, which a late call sends to other replicas: see [a later page](make-few-connections-in-an-overload.md).

Python and C are told `busy` for cold keys and full links too, and treat those alike. Go's client repeats such calls as before.

[A later page](a-refused-call-waits-in-its-client.md) has such calls wait, where this one ends them.
