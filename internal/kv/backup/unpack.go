package backup

import (
	"bufio"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"filippo.io/age/armor"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Open is Read for a file that may have been encrypted with age, and compressed with gzip before or after that.
func Open(file io.Reader, identities []age.Identity) Pages {
	return func(yield func(*pb.Page, error) bool) {
		content, err := unpacked(file, identities, 3)
		if err != nil {
			yield(nil, err)
			return
		}
		Read(content)(yield)
	}
}

func unpacked(file io.Reader, identities []age.Identity, layers int) (content io.Reader, err error) {
	buffered := bufio.NewReader(file)
	start, err := buffered.Peek(len(armor.Header))
	switch {
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF):
		return nil, err
	case layers > 0 && bytes.HasPrefix(start, []byte("\x1f\x8b")):
		unpacker, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, fmt.Errorf("%w: its header for gzip: %w", ErrDamaged, err)
		}
		return unpacked(gzipped{unpacker}, identities, layers-1)
	case layers > 0 && bytes.HasPrefix(start, []byte(ageHeader)):
		content, err = decryptFile(buffered, identities)
	case layers > 0 && string(start) == armor.Header:
		content, err = decryptFile(bufio.NewReader(armor.NewReader(buffered)), identities)
	default:
		return buffered, nil
	}
	if err != nil {
		return nil, err
	}
	return unpacked(content, identities, layers-1)
}

// decryptFile is Decrypt for a file that age itself may have made.
func decryptFile(file *bufio.Reader, identities []age.Identity) (io.Reader, error) {
	const withPassphrase = ageHeader + "v1\n-> scrypt "
	if start, _ := file.Peek(len(withPassphrase)); string(start) == withPassphrase {
		return nil, fmt.Errorf(`%w with a passphrase; run "age -d FILE | keelhaul restore -"`, ErrEncrypted)
	}
	return Decrypt(file, identities)
}

// gzipped tells damage from a file that cannot be read.
type gzipped struct{ io.Reader }

func (g gzipped) Read(into []byte) (int, error) {
	n, err := g.Reader.Read(into)
	if _, corrupt := errors.AsType[flate.CorruptInputError](err); corrupt || errors.Is(err, gzip.ErrChecksum) || errors.Is(err, gzip.ErrHeader) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return n, err
}
