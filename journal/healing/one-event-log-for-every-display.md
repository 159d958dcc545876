# The log, the dashboard and the demo show the same events

2027-01-04

**Problem.** The log had a line for every change of state, and a warning for every notice, elections included. A
checkpoint that was still being repaired was logged as "trouble with the disk", and counted towards the alert for
failing disks. And nothing showed the group as a whole.

**How we knew.** Not recorded.

**Options.** Alternatives are recorded for how the dashboard learns about the other replicas. (1) The browser asks each
replica. That needs a route to all nine, and CORS. (2) Statuses travel on the peers' links. That would cost something
all the time, and put a dashboard in the protocol. (3) The page asks only its own replica, which asks the others at
their configured addresses: at most twice a second, for 0.8 s and 64 KiB each, and only while somebody looks.

**Choice.** The third. And one event log (`server/eventlog.go`) turns notices and states into sentences once. The log, the
dashboard's timeline and the demo all print those same events, so the demo cannot say what no replica said. A wiped
replica's whole repair, with 246 MB of state, is now eight lines, of which one is a warning.

**Wrong guesses.** That a replica which says "serving" again has healed. In one run the demo printed "Healed in 0.1 s",
and a replica that had been hit crashed a second later. The demo now waits for a second in which all replicas serve and
none has a new event. Also that bytes aimed at the stored data hit only that data. The injector tells the parts of
memory apart by their addresses, and in each of the first runs one or two replicas crashed instead of failing a
checksum. The demo prints that too.

## What is logged

- A state is logged only once it has lasted 0.5 s. A briefer state is logged only if it followed damage.
- Each kind of event may be logged four times at once, and then once in 30 s. A notice over that limit is counted in the
  next line. A state is logged late instead, because dropping it could leave "hears no majority" as the last line of a
  healthy replica.
- Metrics still count every notice.

## The dashboard

A replica whose HTTP port is closed to its peers shows as "no answer", and the page adds that its peers hear it. The two
charts are a dozen lines of SVG, so there is no library.

**Waits are timed for each batch**, not each request, which keeps the clock off the request's path. They run from when
the batch began to be gathered, so a stall before the batch leaves counts. Failed requests are counted beside them.

**The progress bar is a lower bound.** It sets the bytes fetched against the size of the state, since a replica finds
out what it lacks only as it walks the tree. A replica with 3,000 damaged places in its checkpoint was done after 7.9 MB
of 246, with its bar nearly empty. So the page gives both numbers, and no percentage.

## The demo

On two cores of a busy machine the demo took 51 s. Its three faults healed in 2.9, 3.8 and 8.5 s.

## What is not shown

Damage to the data directory that is found at start has no notice of its own. The events begin with "fetching what it
lacks", or skip that if it takes under 0.5 s. Events live in memory, so those from before a restart are only in the log,
and in a page that was open. Epochs' records are replicated, and always shown.
