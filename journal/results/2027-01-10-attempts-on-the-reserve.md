# Attempts on the reserve

2027-01-10, from `16205ad5`. An independent tester followed [Recover a region](../../docs/RECOVERY.md) with real processes and TLS. They ran on one very busy machine, without systemd, with files in memory. So no time here means anything.

## A region is lost, and comes back

North had three replicas, and got a fourth. South had three. The example controllers in Go, Python and C listed both sites and kept files of members. Two more, and `etcdctl`, came by a gateway.
The controllers counted readings and took turns at one lock. Two other clients wrote numbered keys, and recorded each confirmed stamp.

1. South had a drill, and north revoked a certificate.
2. One of north's replicas had 100 places in its files overwritten, and another as many in its memory. The mirror was killed, a file of it was damaged, and it was started again.
3. North had a blackout, and the mirror was killed and started again.
4. The mirror was killed 2 s before north was destroyed, and its last file was damaged. `restore` refused, and named the last time that could be had. South was restored at that.
5. North came back from an image of its disks, by a roll call. South had a blackout beside it. The gateway was restarted, and then the three controllers that had none.
6. North was retired.

| after the fixes below; one run | |
| --- | --- |
| numbered keys | Of 663 confirmed, south held exactly the 532 up to the cut, with their values and indexes. The record has no index for one, which was confirmed as a duplicate. |
| the counter | 1,580, for 1,580 readings |
| tokens | None fell in 307 holds. |
| `etcdctl`'s revisions and terms | None fell in 109 writes. |
| the revoked certificate | South and the gateway refused it. |

In the run before the fixes, the mirror ran to the end and was not damaged then. South held all 1,389 keys, the counter was exact, and no token fell until the controllers were restarted.
Then [the one in Go went back to north](../bugs/a-go-client-kept-the-members-of-a-lost-site.md).

## With one replica at each site

| attempt | result |
| --- | --- |
| a restore is killed; then a blackout; then a wipe | The reserve served nobody after each, and a later restore filled it. |
| a blackout after the restore | It served again, with higher stamps. |
| a wipe after the restore | It waited. From its own mirror [it opened too high](../bugs/a-refilled-reserve-outranked-its-own-reserve.md), above its own reserve. |
| a reserve of a reserve | It took over from the first one's mirror, and that one was retired. |
| a mirror or a backup of a reserve that waits | Neither got any data. |
| `retire` for another region's reserve, or with another authority's key; another region's order among the keys | North served on. With the wrong key the command gave no reason, and now does. |
| the lead of 30 days | A certificate of 48 hours was accepted, and an expired one refused. Leases, `--at` and the metric of skew were right. An audit trail dated a blackout up to 30 days late, which is mended. |
| a drill with both sites' endpoints | It goes to either, and north refuses it. |

## Is a restore without `--drill` safe enough?

The command does not have the old site's addresses, and a script must be able to take over with no more flags. So it now asks on a terminal, and says afterwards that the old site must be retired.

## Not tried

The upgrade one machine at a time, names that are pointed at the reserve, and `join`.
