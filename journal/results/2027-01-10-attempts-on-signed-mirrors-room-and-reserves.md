# Attempts on the fixes to the operator's tools

2027-01-10

A tester who had not written them read the fixes to restore, mirrors, reserves, certificates, names and a gateway's flags, and ran them as separate processes on one busy machine.
Groups had one to five replicas, with their files in memory. The builds were cc2f6b06, 9135a4c6 and 9fe1beed, beside 4f50cfb5 and the last release, b4ced4d7. There was no long run under load with random faults.

## Finds

Each repeated, and passed without its trigger or on 4f50cfb5.

| find | new with these fixes | at 9fe1beed |
| --- | --- | --- |
| **`restore --replace --dir south` replaced the live north,** if one name listed an address of each. A confirmed write was lost in 5 runs of 5, and in 3 the command exited 0. Each look at the site had dialled the name's next address. | yes | fixed |
| A drill that passed, or a takeover that was cut short, had the next takeover refused for room. The replica's own files kept 87 MiB of 531, for a copy of 149 MiB. | yes | fixed |
| A group of 1.1 GiB, on a disk of the size that the manual advises, was refused its own backup. The manual gives three times the state plus 1 GiB in all, and the check wants three times free. When let through, the restore ended well, and left about 30 MiB less free. | yes | still refused, but `--ignore-room` works |
| `audit --from` prints an unsigned trail, with no warning, if the files name another group. Whether signatures are demanded depends on that unchecked name. | yes | open |
| A reserve that was made before the upgrade has the same number as the next one. Their stamps overtake each other as before, and `retire` refuses. | not cured | open |
| Any cut that the last release wrote stands for 15 s, though the next shows a change. `--at` then lacked a write of 8 s earlier. | no | open |
| A restore refuses a group's name if that also has IPv6 addresses which cannot be reached. A list of the replicas works. | with the fix of the first | open |

## The main lead: a reserve's lead ends after 30 days

A reserve's clock leads, but its epoch is fixed when it opens, and a healthy group opens none. An old site that boots later takes the time of day for its epoch.
We moved both sites' clocks on alike, by a build with a changed `time` package. So this is a lead, and no find.

At 20 days all was right. At 32 days the old site had the higher epoch. While the reserve was silent, running clients in Go, Python and C read the old site's stale value. They then refused the reserve, and with a file of members they still did after a restart.
The manual speaks only of clocks that differ. Clients could compare successions, as gateways do, or a reserve could open an epoch each week.

## What held

| subject | tried |
| --- | --- |
| earlier files | Directories, backups and mirrors of both earlier programs opened whole, with 3,000 keys. So did their files of members, in all three languages. The earlier programs read a signed mirror. |
| `--at` | We asked for four times a second across kills, pauses and idle spells of a mirror, and judged by our own record of writes. Of 560 times in files of 4f50cfb5 and later, 450 were right and 110 refused. None was refused while the mirror was well. |
| a restarted client at the old site | 15 kinds of call, watch and follower in each language took no answer. Writes of Python and C ended as unknown and took effect there, as the manual says. |
| one name | Go, Python, C and a gateway got past a first host that was paused, cut off or off: 12 of 12. |
| signatures | They held through a restart with a renewed certificate, `revert`, a drill, a takeover and `init --authority`, under a new authority and an old one. |
| a revoked replica | Three runs, with 999 confirmed writes, lost none and opened no epoch. The revoked replica got no new manifest, and its replacement served. A failed revocation of a client barred a new certificate for it. |
| eviction in plain text | It ended in 0.3 s. With earlier replicas it waits, as the upgrade steps warn; they served meanwhile, and it ended after their upgrade. |
| room | Three drills and a takeover fitted a disk near the limit, with values of 10 kB and of 2 bytes. A takeover that filled its disk ended well once there was room. |
| the gauge of auditing | It was right whenever a replica served, through kills, a blackout, a restore and a wipe. The alert itself was not run. |
| a gateway's flags | Comments, quotes, continued lines and Windows line ends work. `"2 GiB"`, `""`, a `#` just after a comma and a list that begins with a comma are refused. |
| an earlier tester's five scripts | Four pass. The fifth repeats a relative `--at`, and still gets another cut; the command now names the stamp to give. |

## Did a test become weaker?

No test was deleted. Four tests of known bugs became ordinary ones, and the other changes add cases or follow a signature.

- The test of a name now waits 9 s in place of 2. It still fails on 4f50cfb5, in 2 runs of 2.
- The test of a stolen secret now forges for 5 s in place of 60. The old fault showed within 3.1 s, set-up included, in 3 of 3. So it is enough here, but a starved machine could pass it in error. It has no control that shows the forgery working before the revocation.
- The test of an idle cut is stricter.
- The test of a full disk now ends at the refusal. So no test fills a disk during a restore any more, though a gateway, a takeover and `--ignore-room` still allow that.

## The arguments

| argument | verdict |
| --- | --- |
| Two reserves both serve until one is retired. | It holds for a first reserve that is silent. It overlooks the one that answers: the directory now has each reserve's address, so a takeover with `--dir` could ask, and refuse, without waiting. "For good" is untrue of stamps, by the lead above. |
| The reserve does not retire the old site. | It holds for a lasting order, and for sites that are cut off from each other. It overlooks a pause: the old site could refuse only while a majority of the reserve says under TLS that it has taken over. One stolen machine could not cause that, and it would not last. The page also assumes that the lead lasts. |
| A mirror has no sum over its values. | It holds for a sum in the group. But a base could be compared with the cuts before it in `mirror check`, at no cost to the mirror's memory. That would show the bug on real data, though it would not protect the last cut. |
| A new client cannot know a group that nobody named. | It holds. But the file of members helps less than it says: our client wrote none for a group whose members had never changed. Writing it at the first answer would bind every later start. |
| A thief keeps the hash key, and clients read no revocations. | It holds, as a judgement of cost. "A new host name covers every client" overlooks the name for the whole group, which is in the thief's certificate too. |
| The wait for pledges stays. | It holds. The message's advice to delete pledges is the same order by hand, and is as safe as the operator's belief that the absent are dead. |

## Other leads

- A reserve that is made again at an earlier one's address gets its low number, and so ranks below one that was made in between. A reserve's own reserve can tie with its sibling. We checked only the numbers.
- By reading, `audit --from` and `restore --check` demand no signatures for any group from `init --authority`.
- By reading, `cert confirm` replaces no secret if the revocation was made in another copy of the directory, or before the upgrade.
- By reading, a client with `only_endpoints` ignores its file of members, and so can go back to the old site.
- `mirror`, `backup`, `revert` and `restore --prefix` may now use any address of a name. We did not try them on a name with two sites.
- Not tried: the revocation of intermediates, a moved member, and the room check with many replicas on one disk.
