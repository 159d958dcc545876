package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// ErrEncrypted is wrapped by the error for a file that no identity at hand decrypts.
var ErrEncrypted = errors.New("it is encrypted")

const ageHeader, onlyAgeKeys = "age-encryption.org/", "only the keys of age-keygen will do"

var sshRecipient = regexp.MustCompile(`(?m)^\s*ssh-\w+ AAAA`)

// Recipients takes public keys of age, and the names of files that list some.
func Recipients(given []string) (all []age.Recipient, _ error) {
	for _, one := range given {
		text := []byte(one)
		if strings.Contains(strings.ToUpper(one), "AGE-SECRET-KEY-") {
			return nil, errors.New(`that is a private key; encrypt to its public key, which "age-keygen -y" prints`)
		} else if !strings.HasPrefix(one, "age1") && !sshRecipient.Match(text) {
			var err error
			if text, err = userfile.ReadText(one); err != nil {
				return nil, fmt.Errorf("a recipient is a public key that begins with age1, or a file of those: %w", err)
			}
		}
		if bytes.Contains(text, []byte("AGE-SECRET-KEY-")) {
			return nil, fmt.Errorf(`%s has a private key; encrypt to its public key, which "age-keygen -y" prints`, one)
		}
		if sshRecipient.Match(text) {
			return nil, fmt.Errorf("%s has an SSH key; %s", one, onlyAgeKeys)
		}
		found, err := age.ParseRecipients(bytes.NewReader(trimLines(text))) //nolint:staticcheck // It also takes keys that are not post-quantum, the only ones that Debian's age-keygen makes.
		if err != nil {
			return nil, fmt.Errorf("%s: %w", one, err)
		}
		all = append(all, found...)
	}
	if len(all) > 0 { // Some kinds do not go together.
		if _, err := age.Encrypt(io.Discard, all...); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// Identities reads files of private keys, as age-keygen writes them.
func Identities(paths []string) (all []age.Identity, _ error) {
	for _, path := range paths {
		if strings.HasPrefix(path, "AGE-SECRET-KEY-") {
			return nil, errors.New("give the name of the file that has the private key, and not the key")
		}
		text, err := userfile.ReadText(path)
		if err != nil {
			return nil, err
		}
		switch {
		case bytes.HasPrefix(text, []byte(ageHeader)) || bytes.Contains(text, []byte(armor.Header)):
			return nil, fmt.Errorf(`%s is itself encrypted, as with a passphrase; give --identity <(age -d %[1]s)`, path)
		case bytes.Contains(text, []byte(" PRIVATE KEY-----")):
			return nil, fmt.Errorf(`%s is a key of SSH or TLS; %s. Decrypt a backup for an SSH key with "age -d" first`, path, onlyAgeKeys)
		}
		found, err := age.ParseIdentities(bytes.NewReader(trimLines(text)))
		if err != nil {
			return nil, fmt.Errorf("%s is not a file of private keys, as age-keygen writes it: %w", path, err)
		}
		all = append(all, found...)
	}
	return all, nil
}

func trimLines(text []byte) (trimmed []byte) {
	for line := range bytes.Lines(userfile.Lines(text)) {
		trimmed = append(append(trimmed, bytes.TrimSpace(line)...), '\n')
	}
	return trimmed
}

// Decrypt opens an age file.
func Decrypt(file io.Reader, identities []age.Identity) (io.Reader, error) {
	if len(identities) == 0 {
		return nil, fmt.Errorf("%w; give the file of its private key with --identity", ErrEncrypted)
	}
	plain, err := age.Decrypt(file, identities...)
	if _, other := errors.AsType[*age.NoIdentityMatchError](err); other {
		return nil, fmt.Errorf("%w to another key than that of --identity", ErrEncrypted)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return decrypted{plain}, nil
}

// decrypted calls it damage when a chunk cannot be read.
type decrypted struct{ io.Reader }

func (d decrypted) Read(into []byte) (int, error) {
	n, err := d.Reader.Read(into)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: %v", ErrDamaged, err) //nolint:errorlint // A wrapped EOF would pass for the end of the file.
	}
	return n, err
}
