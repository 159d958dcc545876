// Package deploy has the files that run and monitor a replica on its machine.
package deploy

import "embed"

// Units has a replica's systemd units, which `keelhaul join` installs where no package has.
//
//go:embed keelhaul@.service keelhaul-last-words@.service
var Units embed.FS
