# One bad sector took both a blob and its parity

2027-01-06

**How it showed.** A tester zeroed one sector in a lone survivor's checkpoint. Where that sector held the start of a flush's parity, a
key was lost in 6 runs of 6, and a new epoch said so.

**Cause.** The parity lay directly behind the frames that it covers.

**Fix.** A spacer of 8 KiB lies between them, which is more than the longest run that parity mends.

**Test.** `TestNoOneSectorCostsABlob`.

**Cost.** Each flush now ends in 16 KiB, however small it is. That is 1.6% of a flush of a MiB. It is part of disk format 2.
