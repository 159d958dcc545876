# Attempts on the devices' clients

2027-01-10, commit `d04fa37b` and the fixes below, by a tester who did not write them. All ran as real processes in plain text, on four cores of a very busy machine, with files in memory.

**No write was lost, torn or applied twice, and no answer was wrong.**

## Found

- [A client behind a tunnel lost its lease.](../bugs/a-client-behind-a-tunnel-lost-its-lease.md)
- [A client replaced a link or a device.](../bugs/a-client-replaced-a-link-or-a-device.md)
- In the first run below, one test driver ended in a write, and its last words were not kept. Two more runs did not repeat that, so the cause is unknown.
- With 180 to 620 runnable threads on 32 cores, `TestAWriteThatIsShutOutMakesNoTryThatItCannotSeeThrough` failed in four runs of six, and `TestARefusedCertificateEndsAWatchAndLeavesNoWriteInDoubt` in one of two.
  A write's 5 s ran out while a refusal was on its way, so it ended as unknown. That answer is true, but the tests demand the refusal. We changed neither.

## Held

- **Plans under a lock.** Clients in Go, Python and C took turns to write 1,000 keys, fenced and numbered, one by a gateway. Three runs had 66 faults: kills and pauses of replicas, kills of the gateway, and pauses of the holder past its TTL.
  A watch got each of the 850 acknowledged plans once and whole, and no other. Twelve were refused as fenced, and tokens never fell.
- **Limits.** 1,000 keys of 1,500 bytes with 1,000 conditions applied. 1,001 keys or conditions were refused, and so were 129 operations in etcd's API. Odd bytes in keys came back whole. Keys that were put twice, and 20 odd bodies and files, were taken or refused with a cause.
- **The file of members.** Empty, cut, noisy, huge and foreign files were logged and ignored. A directory, a missing one and a read-only volume cost only the saving. Three processes shared one file.
- **Members.** All three were replaced in a group made with `init --port`. Each client followed, and found the group again after a restart, even when a new group had taken the old addresses. With a stale file it refused that one as `other_group`.
  A client of a gateway learnt no replica.
- **Earlier programs.** The guide's three programs of `00e228b` ran with today's libraries, and those in Python and C with their own too.
  Against a replica of `b2c32617`, today's watches in Python and C are refused as `invalid`, as the changelog says. The C library's structures have grown since that commit, so its number had to rise again.

Rights under TLS were tried only by the existing tests.
