# The clients of one process take turns to connect

2027-01-08

**Problem.** A gateway or a simulator may hold thousands of Keelhaul's clients. With 5,000 in each of four processes, a fifth to a half of all calls failed in a healthy group.

**How we knew.** [Measured patience](patience-follows-the-measured-wait.md) had cured the group's side, but one client cannot tell a slow replica from its own slow process. A connection costs the client about 2 ms of processor, half of it
in grpc-go, and a call 85 µs. So a hiccup made calls late, each late call began a connection, and those made all calls late.

**Options.** (1) More patience while the client's own timers run late. It had lost already. (2) Share connections, which clients with different certificates cannot. (3) A spare connection for each client, made in advance. It doubles
the replicas' connections, and with four of nine down, three spares in eight are dead too. Not built. (4) A line for each address in the process, in which waiting costs nothing.

Each row is one run of `grid`. *Nine* is nine *cheap* replicas with 20,000 clients at 50,000 ops/s. *Five* is five replicas and 4,000 clients that share four cores of a busy machine, two of them at fault for 4 s.

| | fault | failed | p99, ms | connections for each client that must move |
| --- | --- | --- | --- | --- |
| nine, before (11% of the processor stolen) | none | 18% | | |
| nine, a line with 8 turns (14% stolen) | none | none | 119 | |
| the same | four killed | 5% | | about 1.5 |
| five at 3,000 ops/s, before | paused | 33%, 62% | | |
| five at 5,000, with the rules for a crowd | killed | 9.5% | | under 1: too few got a turn |
| five at 3,000, as chosen | killed | none | 1,409 | 1.0 |
| the same | paused | none | 1,851 | 1.06 |
| nine, as chosen; a fault of 6 s in 18 | four killed | none | 1,868; 60 before the fault | |
| the same | four paused | 24 calls | 2,556; 62 before it | |

So nothing collapses, but **the aim of 300 ms through a fault is missed.** Each process needs 3 to 4 s for its 2,200 handshakes, on the two or three cores that it has. The rig's stock clients need none: they borrow another controller's connection.

**Choice.** The fourth, with 16 turns, and three more rules. They were added together, so we know their shares of a profile and not their gains.

- A client that finds two connections under way to an address is in a *crowd*. It then makes one connection at a time, sends no probe, and copies only a call that is still waiting 350 ms later.
- If one of a crowd gets no socket, the rest take its word for 250 ms. Futile attempts had been over half of all.
- A client wakes twice a second, and not 20 times, while its callers watch their own contexts and few bytes are under way. Waking had been 14% of the process's time.

**Wrong guesses.** That a line would do. When the processor is full, a handshake gets one goroutine's share among thousands, so those who waited took the time of those whose turn it was.
And the first rule for a crowd counted all who were in line. Probes that waited to be dropped then kept each other out, and no client ever went home.
