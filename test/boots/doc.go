// Package boots tests what real processes do after reboots, power cuts and old disks:
// each row of the table in docs/OPERATIONS.md, and the run directory itself. A client
// writes throughout, and most tests end by reading back every acknowledged write.
//
// The longer tests are behind the build tag heavy.
package boots
