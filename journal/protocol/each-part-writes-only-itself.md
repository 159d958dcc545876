# Each part of the consensus node writes only itself

2027-01-05

**Problem.** One type had 211 methods in 39 files, where etcd's raft has 43, and any method could write any field. The fix for old
disks took the count past 230. To change one rule safely, a reader had to know all of them.

**How we knew.** A review counted the methods, and which files wrote which fields. [A file for each concept](one-file-for-each-concept.md)
had put the rules in order, but had not limited what a rule may touch.

**Options.**

| option | outcome |
| --- | --- |
| Leave one type, and improve the comments | nothing stops the next fix from writing anywhere |
| A Go package for each part | not built. The compiler would be the guard, but nearly every field is read by a later part, so it would be exported, and then any package could write it |
| **Parts as types in one package, and a test as the guard** | 15 parts under a `Node` of 68 methods |

**Choice.** The last. A part's methods write only that part, and are passed the earlier parts that they read, so a signature shows what a
rule depends on. A rule that changes several parts is a method of `Node`. `TestPartsWriteOnlyThemselves` checks the source with Go's type checker,
and `TestEachKindOfTrespassIsFound` shows that it fails when it should. Messages, events and signatures moved to the package `protocol`, which
has no state. `consensus` imports it without a prefix, since nearly every line would have had one. The price is longer argument lists.

**Wrong guesses.** That moving methods could not change behaviour if it compiled and the tests passed. The first try changed 27 of 300
traces, because one place still used a position from the old layout. No test noticed.

## How we knew that nothing changed

We saved `keelhaul-lab sim --from N --seeds 1 --trace` for 300 seeds before each step, and compared them afterwards.

| step | traces that differ |
| --- | --- |
| packages move into folders | 0 |
| types and functions take the field's names | 0 |
| fields are regrouped into parts | 75, all in classes that scramble memory: 27 `arbitrary`, 18 `minority` and 30 `wreck` |
| methods move to the parts | 0 |

The scrambler walks the structs, so regrouping had to move it. Every trace of `quiet` and `crashes` stayed equal. Of 35 numbered mutants that the
simulator catches, 33 are caught at the same seed as before, and the other two scramble memory.

## Not done

The parts have no unit tests of their own: the simulator and the tests of `Node` cover them. The Spin model, the names of some tests and
the file names of the mutants still have the old words.
