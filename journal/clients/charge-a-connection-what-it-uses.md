# A connection is charged what it uses, and the default holds 40,000 controllers

2027-01-09

**Problem.** The charges dated from a port with goroutines for each connection. A controller with TLS was charged 62 KB, so a replica was full at 17,900, with half of its room unused.

**How we knew.** A tester measured 32 KB for each. Four dead replicas put 18,000 of a fleet of 90,000 on each survivor.

**Options.** (1) Only raise the default. The charges would then mean nothing. (2) Charge the least that a connection can take. A client could pass that with a large certificate or
large records, since TLS keeps its buffers. (3) Charge a connection by its stage, and for what it has sent. (4) Also make it smaller.

**Choice.** The third, and a default of 2 GiB. In KB for each of 1,000 connections, after three collections:

| | plain: uses | charged before | now | TLS: uses | charged before | now |
| --- | --- | --- | --- | --- | --- | --- |
| connected | 2.0 | 20.5 | 3.1 | 14.0 | 36.9 | 14.9 |
| and renewing | 5.5 | 22.5 | 6.7 | 17.7 | 38.9 | 18.5 |
| and watching | 18.9 | 45.7 | 27.2 | 32.7 | 62.0 | 39.0 |

A watch's two goroutines have 8 KB of stacks after a collection, and 16 after an event. The charge is for the second. `TestAControllerIsChargedAboutWhatItUses` keeps the two sides together.

**Wrong guesses.** That right charges would be enough: they fit 24,800 controllers into 1 GiB. That much could be saved cheaply. Of 27 KB of heap, package tls has about 12, in buffers, keys and the parsed certificate, and lets go of none.
Contexts take 4.5, most of them a watch's, and the copy of TLS's configuration 0.6. So nothing was made smaller. A watch without goroutines would save about 16 KB of the 40.

## A replica of 8 GB

One replica held 18,700 controllers of the mix `fleet`, each with its own rights, on a busy machine. That is about all that 20,000 files allow. The last column is worked out, not measured.

| | 18,700 | each | 40,000 |
| --- | --- | --- | --- |
| charged | 758 MB | 40.5 KB | 1.62 GB, of the 2.01 that newcomers may fill |
| live heap | 498 MB | 26.6 KB | 1.07 GB |
| stacks | 154 to 300 MB | 8 to 16 KB | up to 0.64 GB |
| resident, beyond an idle replica | 952 MB | 51 KB | 2.04 GB |

With the 3.5 GB that a state of 2 GB may take, that is 5.6 GB. The default is full at about 49,700 controllers.

## Since a watcher has no goroutine

A controller of `fleet` is charged 27.2 KB, measured with 9,000. A tester asked whether the default could go back to 1 GiB, and kept it at 2.

| `connection_memory` | controllers at rest | if all open their watches at once, at 16 KiB more each | hostile clients' worst, with a state that takes 3.5 GB |
| --- | --- | --- | --- |
| 1 GiB | 37,000 | 24,600 | 5.1 GB |
| 1.5 GiB | 55,500 | 36,900 | 5.9 GB |
| 2 GiB | 74,000 | 49,200 | 6.7 GB |

The table is worked out. All do open their watches at once after an outage of over a second, and beyond that column some may be evicted. Only 2 GiB holds 40,000 through that, and it fits in 8 GB.

## What it costs

Hostile clients can now hold twice as much, so a small machine needs a lower `connection_memory`. A client with a certificate can still make TLS keep up to 64 KB, uncharged, with an unfinished message after its handshake.
