# A revoked client filled a replica's memory with health checks

2027-01-06

**How it showed.** A review of the client port called `Health.Watch` a thousand times, each with a new name of 2 MB. The replica kept
1,950 MiB for good.

**Cause.** gRPC's health server keeps every name that was ever watched.

**Fix.** Every name but the empty one, which is the only one served, is replaced by one fixed name.

**Test.** `TestHealthKeepsNoNameThatAClientChose`.
