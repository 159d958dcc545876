package client

import (
	"errors"
	"os"
)

// ConfigFromEnvironment reads the variables that the command line reads: $KEELHAUL_ENDPOINTS, $KEELHAUL_GROUP,
// and for TLS $KEELHAUL_CACERT, $KEELHAUL_CERT and $KEELHAUL_KEY. It also reads $KEELHAUL_MEMBERS_FILE.
func ConfigFromEnvironment() (config Config, err error) {
	endpoints := os.Getenv("KEELHAUL_ENDPOINTS")
	if endpoints == "" {
		return config, errors.New("keelhaul: KEELHAUL_ENDPOINTS is not set")
	}
	config.Endpoints, config.Group = SplitEndpoints(endpoints), os.Getenv("KEELHAUL_GROUP")
	config.MembersFile = os.Getenv("KEELHAUL_MEMBERS_FILE")
	authority, certificate, key := os.Getenv("KEELHAUL_CACERT"), os.Getenv("KEELHAUL_CERT"), os.Getenv("KEELHAUL_KEY")
	if authority+certificate+key != "" {
		config.TLS, err = LoadTLS(authority, certificate, key)
	}
	return config, err
}
