// Package members tests `keelhaul member` on real processes. Clients write and read throughout, and
// every answer is checked against what had been acknowledged before.
//
// The longer tests are behind the build tag heavy.
package members
