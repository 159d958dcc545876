// Package backup moves a whole state, as pages, between groups, files and etcd.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"filippo.io/age"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// Pages is a backup. It ends with the page that has the summary, or with an error.
type Pages = iter.Seq2[*pb.Page, error]

// A file is frames, then zeros to a multiple of 512 bytes, then the SHA-256 of all
// that; etcdctl insists on such an ending. A frame is a size (4 bytes, big-endian),
// a body and the body's checksum. The first body is the title and the version, in
// every version to come, and the others are pages.
const (
	title   = "keelhaul backup "
	version = "2"
	// earlierVersion has no producers and no audited prefixes. Its programs would skip both in silence.
	earlierVersion = "1"

	block        = 512
	largestFrame = 128 << 20
)

// ErrDamaged is wrapped by the error for a file that is not as it was written.
var ErrDamaged = errors.New("the backup is damaged")

// Write writes a file, and returns its summary. With recipients, that is inside a file of age.
func Write(to io.Writer, pages Pages, recipients ...age.Recipient) (*pb.Summary, error) {
	finish := func() error { return nil }
	if len(recipients) > 0 {
		held := bufio.NewWriterSize(to, 64<<10) // so that a refusal leaves no header behind
		encrypter, err := age.Encrypt(held, recipients...)
		if err != nil {
			return nil, err
		}
		to, finish = encrypter, func() error { return errors.Join(encrypter.Close(), held.Flush()) }
	}
	summary, ending, err := WriteBody(to, pages)
	if err == nil {
		_, err = to.Write(ending)
	}
	if err == nil {
		err = finish()
	}
	return summary, err
}

// WriteBody writes all of a file but its ending, the SHA-256, which it returns.
func WriteBody(to io.Writer, pages Pages) (summary *pb.Summary, ending []byte, err error) {
	hash, written := sha256.New(), 0
	write := func(data []byte) error {
		hash.Write(data)
		written += len(data)
		_, err := to.Write(data)
		return err
	}
	// The title waits for the first page, so that a refusal leaves nothing behind.
	pending := frame(nil, []byte(title+version))
	for page, err := range pages {
		if err != nil {
			return nil, nil, err
		}
		body, _ := page.MarshalVT()
		if err := write(frame(pending, body)); err != nil {
			return nil, nil, err
		}
		pending, summary = nil, page.Summary
	}
	err = write(make([]byte, -written&(block-1)))
	return summary, hash.Sum(nil), err
}

// Save gives a file its name only when it is whole and durable. It follows links, and refuses
// all that is not a plain file, since a rename would put nothing there.
func Save(path string, pages Pages, recipients ...age.Recipient) (*pb.Summary, error) {
	if IsStandardOutput(path) {
		return nil, fmt.Errorf("%s is standard output; give the name of a file", path)
	}
	path, err := userfile.Target(path)
	if err != nil {
		return nil, err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), filepath.Base(path)+".part")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	written := sha256.New()
	summary, err := Write(io.MultiWriter(file, written), pages, recipients...)
	if err != nil {
		return nil, err
	}
	if err := file.Sync(); err != nil {
		return nil, err
	}
	if err := readBack(io.NewSectionReader(file, 0, 1<<62), len(recipients) > 0, written.Sum(nil)); err != nil {
		return nil, err
	}
	return summary, errors.Join(os.Rename(file.Name(), path), directory.Sync())
}

// readBack checks only checksums. Content that a restore would refuse may still be the last copy.
func readBack(file io.Reader, encrypted bool, sum []byte) error {
	if encrypted {
		found := sha256.New()
		if _, err := io.Copy(found, file); err != nil || bytes.Equal(found.Sum(nil), sum) {
			return err
		}
		return fmt.Errorf("%w: it does not read back as it was written", ErrDamaged)
	}
	for _, err := range Read(file) {
		if err != nil {
			return err
		}
	}
	return nil
}

// IsStandardOutput reports whether a path is "-", or another name for what this process prints to.
func IsStandardOutput(path string) bool {
	named, err := os.Stat(path)
	output, failure := os.Stdout.Stat()
	return path == "-" || err == nil && failure == nil && os.SameFile(named, output)
}

func frame(to, body []byte) []byte {
	checksum := checksum.Of(body)
	return append(append(binary.BigEndian.AppendUint32(to, uint32(len(body))), body...), checksum[:]...)
}

// Read yields the pages of a file. Each has been checked, and the last comes only
// once the whole file has.
func Read(file io.Reader) Pages {
	return func(yield func(*pb.Page, error) bool) {
		hash, buffered := sha256.New(), bufio.NewReader(file)
		in := &reader{from: io.TeeReader(buffered, hash)}
		if err := in.title(); err != nil {
			yield(nil, err)
			return
		}
		for {
			page := new(pb.Page)
			if body := in.frame(); in.err == nil && page.UnmarshalVTUnsafe(body) != nil {
				in.fail("a page cannot be read")
			}
			if page.Summary != nil {
				in.bytes(int(-in.offset & (block - 1)))
				if whole := hash.Sum(nil); !bytes.Equal(whole, in.bytes(len(whole))) {
					in.fail("its SHA-256 is wrong")
				}
				if _, err := buffered.ReadByte(); err == nil {
					in.fail("it goes on after its end")
				}
			}
			if in.err != nil {
				yield(nil, in.err)
				return
			}
			if !yield(page, nil) || page.Summary != nil {
				return
			}
		}
	}
}

// reader keeps its first error, and gives nothing after it.
type reader struct {
	from   io.Reader
	offset int64
	err    error
}

func (r *reader) fail(how string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s, before byte %d", ErrDamaged, how, r.offset)
	}
}

func (r *reader) bytes(size int) []byte {
	if r.err != nil {
		return nil
	}
	data := make([]byte, size)
	n, err := io.ReadFull(r.from, data)
	if r.offset += int64(n); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		r.fail("it is cut short")
	} else {
		r.err = err
	}
	return data
}

func (r *reader) frame() []byte {
	var size uint32
	if head := r.bytes(4); r.err == nil {
		size = binary.BigEndian.Uint32(head)
	}
	if size > largestFrame {
		r.fail("a page is too large")
	}
	body := r.bytes(int(size))
	if checksum := checksum.Of(body); !bytes.Equal(checksum[:], r.bytes(len(checksum))) {
		r.fail("a checksum is wrong")
	}
	return body
}

func (r *reader) title() error {
	found, titled := bytes.CutPrefix(r.frame(), []byte(title))
	switch {
	case r.err != nil && !errors.Is(r.err, ErrDamaged):
		return r.err
	case r.err != nil || !titled:
		return fmt.Errorf("%w, or is not one of Keelhaul's, or must first be decrypted or decompressed", ErrDamaged)
	case string(found) != version && string(found) != earlierVersion:
		return fmt.Errorf("the backup has format %q, and this program reads formats %s and %s: use a later keelhaul", found, earlierVersion, version)
	}
	return nil
}
