# Trust and roles are lines of the signed list

2027-01-08

**Problem.** A utility has its own certificate authority, and keys that must stay on its devices. We trusted only our own, made every key ourselves, and let nothing expire.
Whatever mends that must outlive a wipe, so it cannot live in the replicated state.

**How we knew.** An independent tester took 16 minutes to issue 20,000 certificates, which left 20,000 private keys on one machine, good until 9999. A certificate
that was signed by hand was served and could not be revoked, and a refused one left no trace.

**Options.** Only the last was built, so the others have no numbers.

| where trust and roles live | against it |
| --- | --- |
| the replicated state, as in etcd | a wipe locks the fleet out, and corruption can forge a right |
| a file on each replica | nine machines to reach, and a removed root stays on the one that was down |
| the manifest | each change is an election, a group has 4,096 in its life, and a replica need not have the latest to serve a client |
| the list of revocations | it only grows |

**Choice.** The list. It maps lines to numbers that only rise, and two lists merge by the higher number. A root or a role is a line that holds its whole text, and is on while its
number is odd. So it can be removed and added again, and it needs no new message, file or rule of repair. A replica already holds each request until it has seen a recent list,
so a lost right takes effect as fast as a revocation does. From the manifest we took one thing: a copy in `keys/rN.kept`, since a wipe that lost the list would now stop the fleet.

**Wrong guesses.**

- That a serial number names a certificate. Authorities that count give the same number to their first intermediate and their first device, so revoking the device would have shut out the fleet.
  So a short number without an issuer applies only to clients' certificates, and `--cert` passes over the chain in a device's file. At first no number without an issuer
  applied to an intermediate, and an independent tester was told "Revoked" while its devices wrote. A long one does, and for a short one the command says that it does not.
- That a list which fits is free. With 100,000 names revoked, the review of a replica's files took 250 ms of each second, since the spare copies hold the list. Unless a file has been written, a replica
  skips one review for each 32 KiB of the list. It then finds rot in those files after 31 s, and not after one. Decoding the list again every two seconds, in case of rot in memory, still takes 1.3% of a core at that size.

## What an outside authority cannot do

Its roots are known only to the client port, so it makes no peer. Of its certificate we read the common name, and append `@outside`, which no name of ours can have. So it owns no lease or producer
of ours. The suffix names the authority and not the root, so that a device keeps its leases when the root is replaced. No role gives all rights, and a device without a role fails its handshake.

A name has only letters, digits, dots, dashes and underscores, and `{name}` must be followed by something else. Escaping odd names would admit more devices, but each would have to know our escapes to find its own keys.

Package x509 builds chains upwards, and so checks signatures with keys that [a stranger chose](strangers-are-rationed-before-any-cryptography.md). We first go down from the roots, and give it only the intermediates
that a trusted key has signed. That checks an intermediate twice. To trust the intermediate itself saves both checks.

## Clocks

Expiry goes by the median that the replicas already compute, and nothing about it is stored. Our own certificates are good from any time until their end. An outside one's start counts too, unless the
median is over an hour before a `trust add`, which proves the clocks slow. Three real replicas with shifted clocks, asked through the first:

| clocks | `cert issue` | `cert sign`, and outside |
| --- | --- | --- |
| the first ten years ahead, or in 1970 | served | served |
| all in 1970 | served | served |
| all ten years ahead | served | refused |
| all set right again | served | served |

## Figures

On four cores of a crowded machine.

| | |
| --- | --- |
| signing 20,000 files (`BenchmarkEnrolAFleet`) | 8.4, 9.7 and 10.4 s |
| 100,000 names on three replicas: signing, listing, and revoking in two commands | 46 s, 2.3 s, 5.4 s |
| the list then | 1,000,164 bytes |
| `BenchmarkAdmit`: the signature alone; ours; outside; with an intermediate | 91, 97, 100 and 286 µs |

For the handshakes, the programs before and after ran side by side, and one client made 8,000 to each by turns. A handshake cost about 1.1 ms. The ratio of their processor times was
1.00 to 1.025 in nine runs, and 0.98 in three with a root trusted. The first three runs of all gave 1.16 to 1.18. We could not repeat that, and do not know why.

`bench/measure --small --rate 2000` took 467, 442 and 451 µs for an operation before, and by turns 458, 438 and 445 after. Its certificates have all rights, and its list is empty.

## Left out

CRLs and OCSP, since replicas may reach no server. Roles by anything but the common name. A list of an outside authority's devices, beyond those that are connected: the group never hears of the others.
