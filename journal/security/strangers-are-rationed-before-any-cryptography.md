# Unauthenticated connections are rationed before any cryptography

2027-01-05

**Problem.** Somebody with no credentials could stop a group from its client port or its peer port. A TLS server does
expensive work before it knows who is calling, and nothing bounded that work or shared it out.

**How we knew.** A security review sent 28 KB of self-made P-521 certificates, for which Go's search for a chain took
109 ms. With 100 such handshakes going at each of three replicas, the client port served no new connection for 40 s, and
every worker was replaced twice, because the watchdog's probe waited in the same queue. On the peer port one write was
acknowledged in 40 s. And 7,000 empty connections a second kept a restarted replica out for all 35 s, since each arrival
evicted the handshake begun 256 arrivals earlier.

**Options.** (1) Verify only the first certificate. The review tried that: the client port recovered, but the peer port
still stalled for 16 s at 280 handshakes a second. (2) Admit peers by address: that fails behind NAT, on loopback and
when a seat moves. (3) Require a MAC under the group's secret before TLS: a refusal is nearly free, but a replica with
an old secret could never connect to learn the new one. (4) The same MAC, as a claim to priority only.

**Choice.** (1) on both ports, and (4) on the peer port, where handshakes without a token share 20 a second. Stock
clients can carry no token, so the client port shares its handshakes among source addresses, and lets the probe go
first.

**Wrong guesses.** The suggested fix was to accept exactly one certificate. OpenSSL's clients can append the
authority's, so we ignore the rest and do not refuse them. And we took the probe's trouble for a matter of attacks, but
on the old code 18,000 *honest* clients connecting at once had the worker replaced too.

## Details

The token is a nonce and its HMAC, sent as a last application protocol in the ClientHello, so the port is still plain
TLS and a client at the wrong port is still told why. It travels in the clear, so each is good once; a replica remembers
up to 8,192. Its key is the group's secret. While that is being replaced, a replica with the other secret merely loses
its priority.

The probe still takes a turn, at the front. If it needed none, damage that lost every turn would go unseen.

Within one address, new handshakes are served newest first, and those that have begun before them. A queue in order of
arrival that is longer than the clients' timeout serves nobody.

Single runs on a busy shared machine (load 30 to 45 on 32 cores). The honest clients had the attacker's own address,
which is the worst case, and gave up after 1 s. No worker was replaced on the new code.

| | before | after |
| --- | --- | --- |
| costly chains, client port: longest gap for new connections | all 40 s | 1.4, 1.5 and 3.5 s in three runs |
| the same, for a connection that was open | cut off | 1.0, 0.7 and 2.7 s |
| costly chains, peer port | one write in 40 s | longest gap 0.8 s, at 1,900 handshakes a second |
| 7,000 empty connections a second: a restarted replica is back | not in 35 s | 0.4 s |
| replayed ClientHellos, 8,000 a second on the peer port: longest gap | not run | 0.15 s |
| the same, 5,100 a second on the client port | not run | 4.9 s |
| 18,000 honest clients at once, one replica with three cores | 19 s, worker replaced | 16 s; 29 s in a busier run |

## What is left

A flood from thousands of addresses, or from a controller's own, slows new connections in proportion. Go parses all the
certificates that it is sent before we see them, so a long chain still costs several honest handshakes. A certificate of
another group now gets the alert "bad certificate" and not "unknown certificate authority": `crypto/tls` sends no other
for a check of our own.
