// Package names tests a client whose endpoint is one DNS name for a whole group. It replaces the resolver of its process.
package names
