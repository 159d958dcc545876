package install

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A gateway's bundle has its keys, and in place of a configuration a file that has the rest of its command line.
const gatewaySuffix = ".gateway"

// CollectGateway reads a gateway's keys from a group's directory. Options are the flags of "keelhaul gateway" but for --keys.
func CollectGateway(dir, name string, options []string, now time.Time) (*Bundle, error) {
	if err := rights.CheckName(name); err != nil {
		return nil, err
	}
	for _, option := range options {
		if strings.ContainsAny(option, " \t\r\n\"'\\$") {
			return nil, fmt.Errorf("%q cannot be part of a gateway's command line", option)
		}
	}
	b := &Bundle{Name: name, Gateway: true, made: now}
	content := []byte(strings.Join(options, " ") + "\n")
	b.files = map[string][]byte{b.configName(): content, path.Join(b.keysName(), config.OptionsSpareFile): config.SpareOptions(content)}
	err := b.checkGateway(dir)
	for _, key := range config.GatewayFiles() {
		if key = path.Join(b.keysName(), key); err == nil {
			b.files[key], err = os.ReadFile(filepath.Join(dir, key))
		}
	}
	return b, err
}

// checkGateway accepts no damage, since a machine should begin with none.
func (b *Bundle) checkGateway(dir string) error {
	switch keys, err := config.LoadGatewayKeys(filepath.Join(dir, b.keysName())); {
	case err != nil:
		return err
	case keys.Name != b.Name:
		return fmt.Errorf("%s has the keys of %s", b.keysName(), keys.Name)
	default:
		return keys.Damage
	}
}

// Unit is the systemd unit that runs what the bundle has.
func (b *Bundle) Unit() string {
	if b.Gateway {
		return "keelhaul-gateway@" + b.Name
	}
	return "keelhaul@" + b.Name
}

// Command is what a service manager other than systemd must keep running.
func (b *Bundle) Command() string {
	if !b.Gateway {
		return ServeCommand(b.Name)
	}
	return fmt.Sprintf("keelhaul gateway --keys %s --options %s", path.Join(configDir, b.keysName()), path.Join(configDir, b.configName()))
}
