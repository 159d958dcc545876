# A restarted client went back to the old site

2027-01-10

**How it showed.** A tester restarted controllers after a takeover, while the old site had returned. One that found the reserve silent took the old site's answers, with stale values and lower tokens.

**Cause.** Only a client's memory had the stamp that rules the old site out. Its file of members had the addresses alone.

**Fix.** In all three languages the file also has the newest epoch. Until its first answer, a client takes none whose epoch is over a day's worth lower. A succeeded site is 30 days behind.

The exact epoch would be simpler. But an epoch can fall a little when clocks are wrong, and a client that has restarted has no seal with which to make the group raise it. A whole fleet would then stay shut out.

**Test.** `TestAClientsFileKeepsTheReservesMembers`.

**Cost.** The file is written again at each epoch. An earlier library ignores it, and logs that. If a group's epoch falls by over a day, clients with a file need that deleted, where a restart was enough.
Stock clients, and those with no file, [still go back](../protocol/the-reserve-does-not-retire-the-old-site.md).

**Since then.** The epoch [failed after 30 days](an-old-site-outranks-its-reserve-after-30-days.md), and the file has the site's succession in its place.
