// Package deploy has the files that run and monitor a replica on its machine.
package deploy

import _ "embed"

// Unit is the systemd unit, which `keelhaul join` installs where no package has.
//
//go:embed keelhaul@.service
var Unit []byte
