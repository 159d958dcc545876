# An injection hit a gateway on another loopback

2027-01-10

**How it showed.** A tester ran two groups in network namespaces of their own, with the same ports. `keelhaul-lab inject memory --gateway` in one damaged the gateway of the other.

**Cause.** It found the process by `--listen` alone.

**Fix.** For an address on loopback, the process must also be in the injector's network namespace.

**Test.** `TestAGatewayOnAnotherLoopbackIsNotFound`.
