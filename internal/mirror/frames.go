package mirror

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/snappy"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A file is the title, and then frames. A frame is the size of its label (4 bytes, big-endian), the same with every bit
// inverted, the label, the label's checksum, and the body. That is a wrapped piece, compressed with Snappy, and perhaps
// encrypted as an age file of its own. So a file that ends at any byte has all its whole frames, and is checked without a key.
const (
	titleStart = "keelhaul mirror "
	title      = titleStart + "1\n"

	largestLabel = 4 << 10
	largestPiece = 128 << 20
)

// ErrDamaged is wrapped by the error for files that are not as they were written, or are missing.
var ErrDamaged = errors.New("the mirror is damaged")

func damage(path, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrDamaged, path, fmt.Sprintf(format, args...))
}

type frame struct {
	*pb.Label
	// sum is the label's checksum, by which the next frame names this one.
	sum        []byte
	head, body []byte
	// signer is the latest certificate in the chain.
	signer []byte
	path   string
}

func (f *frame) time() time.Time { return time.UnixMilli(f.Millis).UTC() }

// idle reports whether it is a cut in which no key had changed.
func (f *frame) idle() bool { return f.Cut && sameCursor(f.From, f.To) }

// asked is when its piece was asked for.
func (f *frame) asked() time.Time { return time.UnixMilli(f.Millis - max(f.TookMillis, 0)).UTC() }

// newFrame fills in the rest of a label, and returns the bytes to write.
func newFrame(label *pb.Label, wrapped []byte, recipients []age.Recipient, signer *tls.Certificate) (_ *frame, encoded []byte, _ error) {
	body := snappy.Encode(nil, wrapped)
	if label.Recipients = hashOf(recipients); label.Recipients != 0 {
		var sealed bytes.Buffer
		to, err := age.Encrypt(&sealed, recipients...)
		if err != nil {
			return nil, nil, err
		}
		if _, err = to.Write(body); errors.Join(err, to.Close()) != nil {
			return nil, nil, errors.New("a piece cannot be encrypted")
		}
		body = sealed.Bytes()
	}
	ofBody := checksum.Of(body)
	label.Size, label.Checksum = uint32(len(body)), ofBody[:]
	head, _ := label.MarshalVT()
	head, err := sign(head, body, signer)
	if err != nil {
		return nil, nil, err
	}
	sum := checksum.Of(head)
	sizes := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(head))), ^uint32(len(head)))
	return &frame{Label: label, sum: sum[:]}, slices.Concat(sizes, head, sum[:], body), nil
}

func hashOf(recipients []age.Recipient) (hash uint64) {
	for _, r := range recipients {
		hash += checksum.OfBytes(fmt.Append(nil, r))
	}
	return hash
}

// open returns a frame's piece, once that has the group's checksum and is what the label says.
func (f *frame) open(reader *Reader) (*pb.Piece, error) {
	if err := reader.checkSignature(f); err != nil {
		return nil, err
	}
	body := f.body
	if f.Recipients != 0 {
		plain, err := backup.Decrypt(bytes.NewReader(body), reader.identities())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.path, err)
		}
		if body, err = io.ReadAll(plain); err != nil {
			return nil, damage(f.path, "a piece cannot be decrypted")
		}
	}
	var wrapped []byte
	if size, err := snappy.DecodedLen(body); err == nil && size <= largestPiece {
		wrapped, _ = snappy.Decode(nil, body)
	}
	piece, err := kvapi.UnwrapPiece(wrapped)
	if err != nil || !sameCursor(piece.From, f.From) || !sameCursor(piece.To, f.To) ||
		f.Cut != (piece.Cut != nil) || f.HasEndings != (len(piece.Endings) > 0) || f.Unswept != piece.Cut.GetUnswept() {
		return nil, damage(f.path, "the piece of %s is not as the group sent it", Time(f.time()))
	}
	return piece, nil
}

// Time is how messages give the time of a cut. Given back, it names just that cut, unless the clock showed it twice.
func Time(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z07:00") }

func sameCursor(a, b *pb.Cursor) bool {
	first, _ := a.MarshalVT()
	second, _ := b.MarshalVT()
	return bytes.Equal(first, second)
}

// errTorn means that a file ends inside a frame, as it does while it is written, and after a crash.
var errTorn = errors.New("it is cut short")

// frames yields a file's frames, and then an error unless it ends after one.
func (f file) frames() iter.Seq2[*frame, error] {
	return func(yield func(*frame, error) bool) {
		opened, err := os.Open(f.path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer opened.Close()
		readFrames(opened, f.path)(yield)
	}
}

// label returns that of a file's first frame, or nil if it cannot be read.
func (f file) label() *pb.Label {
	opened, err := os.Open(f.path)
	if err != nil {
		return nil
	}
	defer opened.Close()
	in := &frameReader{from: bufio.NewReader(opened), path: f.path}
	in.bytes(len(title))
	if first := in.head(); in.err == nil {
		return first.Label
	}
	return nil
}

func readFrames(from io.Reader, path string) iter.Seq2[*frame, error] {
	return func(yield func(*frame, error) bool) {
		in := &frameReader{from: bufio.NewReader(from), path: path}
		if found := string(in.bytes(len(title))); in.err == nil && found != title {
			if in.err = damage(path, "its title is wrong"); strings.HasPrefix(found, titleStart) {
				in.err = damage(path, "its title is wrong, or is that of a later keelhaul")
			}
		}
		for first := true; ; first = false {
			if _, err := in.from.Peek(1); in.err == nil && !first && errors.Is(err, io.EOF) {
				return
			}
			next := in.frame()
			if first && errors.Is(in.err, errTorn) { // A file gets its name only when it has a frame.
				in.err = damage(path, "it is cut short")
			}
			if in.err != nil {
				yield(nil, in.err)
				return
			}
			if !yield(next, nil) {
				return
			}
		}
	}
}

// frameReader keeps its first error, and reads nothing after it.
type frameReader struct {
	from   *bufio.Reader
	path   string
	offset int64
	err    error
}

func (r *frameReader) bytes(size int) []byte {
	if r.err != nil {
		return nil
	}
	data := make([]byte, size)
	n, err := io.ReadFull(r.from, data)
	if r.offset += int64(n); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: %s: %w", ErrDamaged, r.path, errTorn)
	}
	r.err = err
	return data
}

func (r *frameReader) require(sound bool) bool {
	if !sound && r.err == nil {
		r.err = damage(r.path, "a checksum is wrong, before byte %d", r.offset)
	}
	return r.err == nil
}

func (r *frameReader) frame() *frame {
	f := r.head()
	if r.err != nil {
		return nil
	}
	f.body = r.bytes(int(f.Size))
	r.require(hasSum(f.body, f.Checksum))
	return f
}

// head reads a frame up to its body.
func (r *frameReader) head() *frame {
	sizes := r.bytes(8)
	if r.err != nil {
		return nil
	}
	size := binary.BigEndian.Uint32(sizes)
	if !r.require(size == ^binary.BigEndian.Uint32(sizes[4:]) && size <= largestLabel) {
		return nil
	}
	head, f := r.bytes(int(size)), &frame{Label: new(pb.Label), path: r.path}
	f.head, f.sum = head, r.bytes(pb.ChecksumSize)
	r.require(hasSum(head, f.sum) && f.UnmarshalVT(head) == nil && f.Size <= largestPiece)
	return f
}

func hasSum(data, sum []byte) bool {
	found := checksum.Of(data)
	return bytes.Equal(found[:], sum)
}
