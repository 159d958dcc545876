# Founders went on without a manifest that their marks named

2027-01-09

**How it showed.** An independent tester of the core grew a group from three to four, and started it with its manifests unreadable. The founders took their marks and all later entries for corrupt, and reset on the log from before the change.
A confirmed write was lost, and nothing was set aside. Manifests that are deleted, or put back in time, did the same.

**Cause.** A replica whose disk named an unknown manifest waited only until it heard a majority of the members that it knew.

**Fix.** If its own signed mark has a head of a later manifest, with a right hash and a signature, it waits for that manifest, and says so in its log. No flip makes such a head.

**Test.** `TestFoundersThatLostTheirManifestsDoNotGoOnWithoutThem` in `internal/lab/sim`, and the mutant `v9`.

**Cost.** If no replica has the manifest any more, an operator must copy it from the authority's directory.
