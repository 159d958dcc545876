package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFormOfAgeThatIsNotTakenIsNamed(t *testing.T) {
	const sealed, ssh = "age-encryption.org/v1\n-> scrypt c2FsdA 18\n", "ssh-ed25519 AAAAC3Nz duty\n"
	file := func(content string) []string {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return []string{path}
	}
	names := func(cause string) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("%v does not name %q", err, cause)
			}
		}
	}
	names("passphrase")(Identities(file(sealed)))
	names("passphrase")(VerifyPages(Open(strings.NewReader(sealed), nil)))
	names("SSH")(Identities(file("-----BEGIN OPENSSH PRIVATE KEY-----\n")))
	names("SSH")(Recipients(file("# duty\n" + ssh)))
	names("SSH")(Recipients([]string{ssh}))
}
