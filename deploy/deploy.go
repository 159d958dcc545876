// Package deploy has the files that run and monitor a replica on its machine.
package deploy

import "embed"

// Units has the systemd units of a replica and a gateway, which `keelhaul join` installs where no package has.
//
//go:embed keelhaul@.service keelhaul-last-words@.service keelhaul-gateway@.service
var Units embed.FS
