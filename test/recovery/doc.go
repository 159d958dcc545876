// Package recovery follows docs/RECOVERY.md on real processes: a site is lost, a reserve takes over, and the old site returns.
// The cases for Keelhaul's own clients are in test/controllers.
package recovery
