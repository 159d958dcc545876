// Package mirror tests `keelhaul mirror` and `keelhaul restore` on real processes, from a group that is lost to a new one.
package mirror
