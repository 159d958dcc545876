# The state machine is made of parts that own their tables, and share one transaction

2027-01-09

**Problem.** `kv.Machine` had 292 methods and 48 fields. The fields lasted for a process, an entry or a request, or were scratch, and any method could write any table.
The replay of a log on a damaged state, a *salvage*, was threaded through the code for puts. So nobody could speed up a put without understanding a salvage.

**How we knew.** A review of the design counted them, and the next work on speed and on locks both have to go through this code.

**Options.**

| for | option | verdict |
| --- | --- | --- |
| the parts | Layers that embed each other | No pointers, but the machine would still have every method, by promotion. |
| | A package for each | Nearly every name would be exported, and a test can hold the same rules. |
| | Structs in one package, which point to the transaction and to earlier parts | **Chosen.** It costs a load here and there. |
| the salvage | An interface for operations, with two implementations | No branch in the operations, but an indirect call for each step of every write. |
| | Wrap each operation from outside | The wrapper must read the key again. That changes the charges, and so the roots. |
| | Cut each operation into steps, which the salvage puts together in its own way | **Chosen.** Eight operations begin with one branch, and the rest is written once. |

Only the chosen options were built.

**Choice.** The machine dispatches to twenty parts, which `internal/kv/doc.go` lists. `TestPartsWriteOnlyThemselves` follows each key that is written back to its table.
It fails if a part writes another's table or field, calls a later part, or looks at the store's count of guesses.

What the front end needs, such as `Validate`, `Owner` and `DecodeChanges`, is in `kv/kvapi`, which imports no store. Package `kv` imports that with a dot, as `consensus` does its protocol.

**Wrong guesses.** We hoped that nearly every trace of the salvage would leave the other files. Its guesses did. But its meter is inexact, and only the code for
sessions or history knows which of its limits that can move. Those places stay, as calls into `margins.go`, which do nothing on a whole store.

We also took the seven obvious parts for enough. They called each other in circles: a put checks a lease, a lease's end deletes keys, and each is charged to an account.
To put them in order, ending a lease had to be parted from granting one, and the operations from the records that they change.

## Counts

| | before | after |
| --- | --- | --- |
| methods of `Machine` | 292 | 36 |
| of the transaction | | 48 |
| of the largest part, the salvage, and the next, sessions | | 35, 31 |
| lines outside the salvage's files that handle guesses | 57 | 0 |
| lines there that know of a salvage in any way | 100 | 66 |

## Speed

The machine was far too busy to time anything, so these are instructions for one request, counted by Cachegrind over 20,000, on 2,000 keys and without the guiding profile.

| | in `kv`, before | after | with the store and the runtime, before |
| --- | --- | --- | --- |
| put | 5,445 | 5,463 | 22,100 |
| put in a session | 5,994 | 6,027 | 23,900 |
| compare-and-set | 7,539 | 7,588 | 25,600 |
| add | 4,596 | 4,606 | 17,300 |
| renewal | 2,251 | 2,265 | 10,800 |
| read, run twice | 5,272 | 5,353 | 21,300 |

So a request costs up to 0.4% more, and the last column varies by 1% from run to run. Allocations are the same. Passing records by pointer took 25 off a put.

The profile that guides the compiler knows functions by name, so the split made it stale. We gave its functions their new names, and left its samples alone.
A fresh profile, by `bench/guide` on a quiet machine, may win back the last 1%. These are all of a request's instructions, with a profile:

| | before | after, with the old names | with the new |
| --- | --- | --- | --- |
| put | 20,900 | 21,400 | 21,000 |
| compare-and-set | 24,300 | 25,100 | 24,500 |
| renewal | 10,100 | 10,400 | 10,200 |
| read | 20,300 | 20,900 | 20,500 |

## That nothing changed

- A throwaway test gave both versions the same random logs, with requests of every kind, restores, epochs and salvages with trials. After each call it compared the responses,
  the root, the work charged and the count of guesses. All agreed in 1,000 logs of 600 rounds, which ran all but two lines of the salvage. One charge that was changed on purpose failed 16 logs of 40.
- The simulator's traces were the same in 200 seeds, with its scrambler kept out of the machine. Without that 24 differed, since it picks fields by their place in a struct.
- The golden files stayed, and the six mutants in the package are caught as before.

At first the machine held its parts by value, and they pointed into it. The scrambler then reached each flag by two ways, and flipped it back, which its own test noticed.
A test that copies a machine crashed too. So the machine now holds pointers.
