# `top` called gateways replicas

2027-01-10

**How it showed.** A tester gave `keelhaul top` a gateway's address. It said "at 2 of 2 replicas", and lacked the busiest client, which used a third gateway.

**Cause.** A gateway's members are the gateways that it advertises, and only those count.

**Fix.** It says "gateways", and that a replica's address gives the whole group's.

**Test.** `TestAGatewayInACabinet`.
