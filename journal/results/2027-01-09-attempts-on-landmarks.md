# Attempts on landmarks

2027-01-09

An independent tester, a model, tried to break [landmarks](../protocol/the-last-epoch-is-kept-beside-the-keys.md).

## Finds

| what happened | outcome |
| --- | --- |
| [One replica's stale landmark cost confirmed writes](../bugs/a-stale-landmark-cost-confirmed-writes.md). So did an empty epoch's, when the data was put back without marks. | Mended, unless too few are present to overrule the stale one. |
| [A read-only landmark was not read](../bugs/a-read-only-landmark-was-not-read.md), and the stamp fell. | Mended. |
| [The note of 16 digits was no longer read](../bugs/the-note-of-16-digits-was-no-longer-read.md). | Mended. |
| The simulator forgave what a reset gave up once a landmark had its seal, without judging that reset. | It now judges it first. |
| The first fix hid the mutant `lm6`, since a majority overruled its one stale landmark. | Its story now plants two of three. |

## What held

| where | what was tried | result |
| --- | --- | --- |
| three real replicas | Ten blackouts. Every landmark was random bytes, all ones, cut short, another group's from 300 days ahead, another seat's, missing, a directory, a pipe, read-only, or on a full disk. | Each served within 2 s, with the last write and a higher stamp. |
| three real replicas | 33,730 writes in 45 s, a power cut, old disks, and clocks an hour slow. | Epoch and index rose. The file had two versions. |
| five real replicas | 20 rounds of boots, orders to go on and damaged majorities under load: 27 epochs, 13,420 answers. | No stamp fell, and no loss went unannounced. |

## Not tried

A keys' disk that hangs and counters near 2^64 have only their author's stories in the simulator. No landmark was aimed at a change of members, and no load came near 50,000 writes a second.
The change that names the base when the log is full was only read.
