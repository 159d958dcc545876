# Showing a repair: the log, the dashboard and the demo

**The problem.** The log had a line for every change of state, and a warning for every note, elections included. A
checkpoint that was still being mended was logged as "trouble with the disk", and counted towards the alert for failing
disks. And nothing showed the group as a whole.

**One story, three readers.** `server/story.go` puts notes and states into words once. The log, the dashboard's timeline
and the demo all print those same events, so the demo cannot say what no replica said. Metrics still count every note.

- A state is told only once it has lasted 0.5 s. A briefer stumble is told only if it followed damage.
- Each kind of event may be told four times at once, and then once in 30 s. A note over its ration is counted in the
  next line. A state is told late instead, because dropping it could leave "hears no majority" as the last word of a
  healthy replica.
- A wiped replica's whole repair, with 246 MB of state, is now eight lines, of which one is a warning.

**The page asks only its own replica**, which asks the others at their configured addresses: at most twice a second, for
0.8 s and 64 KiB each, and only while somebody looks. Asking from the browser would need a route to all nine, and CORS.
Carrying statuses on the peers' links would cost something all the time, and put a dashboard in the protocol. The price
is that a replica whose HTTP port is closed to its peers shows as "no answer"; the page adds that its peers hear it. The
two charts are a dozen lines of SVG, so there is no library.

**Waits are timed by the batch**, not the request, which keeps the clock off each request's path. They run from when the
batch began to be gathered, so a stall before it leaves counts. Failed requests are counted beside them.

**The bar is a lower bound.** It sets the bytes fetched against the size of the state, since a replica finds out what it
lacks only as it walks the tree. One with 3,000 damaged places in its checkpoint was done after 7.9 MB of 246, with its
bar nearly empty. So the page gives both numbers, and no percentage.

**Wrong guesses.**
- That a replica which says "serving" again has healed. In one run the demo printed "Healed in 0.1 s", and a replica
  that had been hit crashed a second later. It now waits for a second in which all serve and none has news.
- That bytes aimed at the stored data hit only that. The injector tells the parts of memory apart by their addresses,
  and in each of the first runs one or two replicas crashed instead of failing a checksum. The demo prints that too.

On two cores of a busy machine the demo took 51 s. Its three faults healed in 2.9, 3.8 and 8.5 s.

**Not told.** Damage to the data directory that is found at start has no note of its own: the story begins with
"fetching what it lacks", or skips it if that takes under 0.5 s. Events live in memory, so those before a restart are
only in the log, and in a page that was open. Epochs' records are replicated, and always shown.
