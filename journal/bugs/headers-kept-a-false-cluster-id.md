# Headers kept a false cluster ID

2027-01-06

**How it showed.** A developer found it by reading what else etcd's API keeps in memory. After one flip, every header
and MemberList had wrong IDs until the next restart.

**Cause.** The service kept the IDs of the cluster and of its member with no checksum.

**Fix.** They have one. If it fails, the IDs are derived from the configuration for each reply.

**Test.** `TestHeadersRepeatNoDamagedID`.
