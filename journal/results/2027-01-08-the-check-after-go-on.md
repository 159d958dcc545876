# The check after `go-on`

2027-01-08, at `2ae5cef` and `776f9d9`, which differ only in the simulator and the README

An independent tester tried to break what had landed since [the last attempt](2027-01-08-attempts-to-break-the-five-rules.md), and then checked [the promises](../../docs/PROMISES.md) under faults.
**No new loss or wrong answer was found.** It had four cores of a machine with a load of 80 to 220, so the times say little. States under faults had at most 24 MiB, and the background load was 200 or 300 requests a second.

## Three runs failed

None was run again.

| run | what the judge said | cause |
| --- | --- | --- |
| `test/witness`, `power_cut_on_old_disks` | The epoch opened on a state that never was. | **[A known limit](../../test/CASES.md#lost-data-and-wrong-answers), which was announced.** The disks were copied after a kill, with entries that the next leader dropped. One write that was then confirmed at index …833 came back at …733. The scenario can meet this by chance, so it can fail again. |
| The same run, `power_cut_three_dead` | The epoch opened without a key. | The judge. A deletion was the old epoch's last revision, and watches delivered it after the new epoch's first reply. The judge now counts it, and the same record then passes this case. Nobody else has read that change. |
| `torture chaos` on six replicas, seed 27602278 | Watches ran on into a later epoch, 1,270 times. | The judge, which is **not mended.** It demands that a watch ends at a roll call if a majority was corrupt, where the rule ends only those that saw the gap. All 1,270 are events after two roll calls. None of those watches had an event from the gap, and none missed or repeated a confirmed write. |

## By aim

| tried | outcome |
| --- | --- |
| `go-on` with another group's authority, with a live seat named or an awaited one left out, or on half of 2, 4 or 6 | refused. A client with prefixes gets 403 |
| A captured order: edited, unsigned, for another seat, to one replica only, 7 s late, after a restart | no effect; a fresh one to all worked |
| Ten orders disturbed by a kill of the command, a blackout, the return of the dead, or other seats dying; a group made by `ad3443f` | nothing lost |
| A write on a bare majority, of whose holders some die and some go back: 1 and 4 of ten, 3 and 3 of twelve, 1 and 1 or 0 and 2 of four, 0 and 1 of two | kept, and an idle watch went on. Without an order, ten and four served after 17 s, kept it, and ended the watch |
| The same with every holder dead or old | lost; the epoch rose, and the watch ended |
| Half of 2, 4 or 6 paused; half wiped in a blackout | no half answered; nothing lost |
| 61 random blackouts of four replicas, 35 of them in a run with old majorities; 20,733 confirmed writes | no silent loss, repeated revision or second holder |
| The last tester's cases: an old disk of this lineage, an era a day ahead, an unfinished checkpoint, a holder that calls again | all hold |
| `anew`: without rights, on another's lease, between leases, twice or failing in a transaction, after a restart | right. A watch gets a deletion and a put in one revision |
| Lock and Campaign on a key that a restore or old disks brought back | one holder, with a new token if it is alone. **If a rival waits it keeps a token below a forgotten holder's,** a known limit |
| RangeStream against Range, 500 random requests; 349 MiB; keys of 128 KiB; a pause of 12 s under writes | equal, and whole. Rights hold, and a compaction, a restore or a revocation ends it with an error |
| 200 streams of 49 MiB that nobody reads | the worker stayed under 360 MiB |
| 5,000 connections that send nothing, a byte, half a header or a preface, with 2,048 descriptors; line ends behind a JSON watch | others were served, and watches went on; 243 MiB at most |
| 18 SIGTERMs under 33,165 confirmed puts | none lost or applied twice; 65 more timed out |

Two small things: OPERATIONS.md moves a seat with `r?.toml`, which misses r10 to r12, and `torture` refuses more than ten replicas.

## Under faults

| run | faults | answered | outcome |
| --- | --- | --- | --- |
| `test/witness`, nine replicas | the usual 21 | 168,646 | every check held but the two cases above |
| The same with TLS | 7, with doubt and a restore | 60,203 | held |
| `torture random` on four, `crashes` on ten | 86 and 15 | 56,110 | held |
| `torture chaos` on six | 73 | 9,529 | held but for the case above |
| Another judge, on five and on nine, whose power cuts drop unsynced writes | 35 | 180,980 | no wrong answer. It still expects a blackout to keep the epoch, and reported only that |

In the last, a dead client's lease ended 37 s late, across a kill of all, a power cut and a wiped majority in a row. Two revocations by clientv3 got "lease not found" while replicas' memory was being corrupted,
probably as retries. Two more such answers, on five, were not looked into, though no lease ended early. Of 58 scripts for earlier losses and leaks, 57 passed, and one could not find the rights in memory to flip them.

## The changed tests

| change | verdict |
| --- | --- |
| `TestHolderThatCallsAgainAfterALossKeepsItsPlace` | **Less strict, and restored.** It compared the stored key and no longer the reply. *Ran:* a Campaign that answers with another revision passed the whole package, and now fails. |
| The waiter's test | It too reads only the store, but `TestTokenFromBeforeALossyEpochIsNotGivenAgain` catches a wrong reply after a reset. *Ran.* |
| The stock mutex's test, the deleted test of `LastLossButRollCalls`, `anew` in the model | As strict, under the new rule. |
| `TestRenewalIsNotCreditedToAnotherLease` | As strict. *Ran:* it fails if nothing is flipped, so the error comes from the flip. |
| The simulator's `go-on` in half of the runs that end in doubt | It adds demands. But only the other half still shows that the absent's return loses nothing, and the dead count as corrupt. |
| The tenth plot; the advice in `test/boots`; mutants `b4` and `c3`; the loser of a roll call; even sizes in the table of decisions | As strict, or stricter. Each other plot gets a tenth fewer seeds. |
| Mutant `y2`, not yet landed | A story that demands the rule directly. Only read. |

## Not tried

The full size and load, links cut between two halves, a late batch by aim, `go-on` under TLS beyond who may ask for a report, and the promises marked so.
