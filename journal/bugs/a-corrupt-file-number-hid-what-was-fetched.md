# A corrupt file number hid what was fetched

2027-01-09

**How it showed.** Two of the simulator's first 3,000 seeds failed, once new fields in the mark had moved the places that it scrambles.
In each a replica fetched the same chunks again and again, and never served.

**Cause.** The checkpoint store finds a segment by a binary search of their numbers. One corrupt number left the list out of order, so the search missed other segments,
those that were being written among them. No read failed, so nothing was counted as lost or searched again.

**Fix.** Each step checks the order. If it is wrong the store calls its memory corrupt, and is opened again.

**Test.** `TestSegmentsThatAreOutOfOrderAreUnsound` in `internal/storage/checkpoint/blobs`.

**Cost.** A comparison for each file at each step of the checkpointer.
