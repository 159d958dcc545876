package client

import (
	"cmp"
	"errors"
	"os"
)

// ConfigFromEnvironment returns what [New] makes of an empty Config: $KEELHAUL_ENDPOINTS, $KEELHAUL_GROUP,
// $KEELHAUL_MEMBERS_FILE, and for TLS $KEELHAUL_CACERT, $KEELHAUL_CERT and $KEELHAUL_KEY.
func ConfigFromEnvironment() (config Config, err error) {
	if os.Getenv("KEELHAUL_ENDPOINTS") == "" {
		return config, errors.New("keelhaul: KEELHAUL_ENDPOINTS is not set")
	}
	err = config.fillFromEnvironment()
	return config, err
}

// fillFromEnvironment lets each setting fall back on its own variable.
func (config *Config) fillFromEnvironment() (err error) {
	if config.NoEnvironment {
		return nil
	}
	// The file holds one client's addresses. If there is a variable for the endpoints too, it is that client's.
	if config.Endpoints == nil || os.Getenv("KEELHAUL_ENDPOINTS") == "" {
		config.MembersFile = cmp.Or(config.MembersFile, os.Getenv("KEELHAUL_MEMBERS_FILE"))
	}
	if config.Endpoints == nil {
		config.Endpoints = SplitEndpoints(os.Getenv("KEELHAUL_ENDPOINTS"))
	}
	config.Group = cmp.Or(config.Group, os.Getenv("KEELHAUL_GROUP"))
	authority, certificate, key := os.Getenv("KEELHAUL_CACERT"), os.Getenv("KEELHAUL_CERT"), os.Getenv("KEELHAUL_KEY")
	if config.TLS == nil && authority+certificate+key != "" {
		config.TLS, err = LoadTLS(authority, certificate, key)
	}
	return err
}
