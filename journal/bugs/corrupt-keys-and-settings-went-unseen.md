# Corrupt keys and settings went unseen, and then needed a person

2027-01-06

**How it showed.** A review of hostile input flipped each bit of a replica's configuration and keys. 65% of the flips kept it from starting, and a running
replica said nothing of them.

**Cause.** The design took those files to be sound, though they lie on the same disks.

**Fix.** A replica [keeps spare copies, and tells an edit from damage](../process/tell-an-edit-from-damage-by-its-shape.md).

**Test.** `TestEveryFlippedBitIsReportedAndSurvived` and `TestRotThenPowerCutNeedsNobody`.

**Cost.** The spare copies hold secrets. An edit of one bit or a few letters must be confirmed.
