package backup

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Verified is what Verify has learned of a sound file.
type Verified struct {
	*pb.Summary
	Audited  []*pb.AuditSetRequest
	Produced Producers
	// Revocations and HasRevocations are as in the last page.
	Revocations    []byte
	HasRevocations bool
	// Bytes is what the quota charges for the content.
	Bytes int64
	// final says of each pair in the file, in order, whether it is in the state that the backup ends with.
	final []bool
	// stated is the summary as the last page has it.
	stated *pb.Summary
}

// Producers outlines those of one state.
type Producers struct {
	// Sequences has the latest of each, by name.
	Sequences map[string]uint64
	// Bytes is what they are charged together.
	Bytes int64
}

// Final leaves out of the same file's pages every deletion, and every pair that a later one replaces.
// The pages of a backup taken under writes may pass through a state that is larger than the group ever
// was, and than its quota. What is left only grows, up to the size in the summary.
func (v *Verified) Final(pages Pages) Pages {
	return func(yield func(*pb.Page, error) bool) {
		final := v.final
		for page, err := range pages {
			if err == nil && (len(page.Kvs) > len(final) || page.Summary != nil && !proto.Equal(page.Summary, v.stated)) {
				err = errors.New("the file has changed since it was checked")
			}
			if err != nil {
				yield(nil, err)
				return
			}
			kept := &pb.Page{Leases: page.Leases, Producers: page.Producers}
			if page.Summary != nil {
				kept.Summary = v.Summary
			}
			for i, pair := range page.Kvs {
				if final[i] {
					kept.Kvs = append(kept.Kvs, pair)
				}
			}
			if final = final[len(page.Kvs):]; !yield(kept, nil) {
				return
			}
		}
	}
}

// Verify reads a whole file. Besides the checksums it checks all
// that a group would check of the content, so that a restore which must fail
// does not close the group first. It needs a few tens of bytes of memory for each key.
func Verify(file io.Reader) (*Verified, error) { return VerifyPages(Read(file)) }

// VerifyPages is Verify for pages from anywhere.
func VerifyPages(pages Pages) (*Verified, error) { return verify(pages, false) }

// Recount is VerifyPages for a summary that may count more keys than there are. The result has the true figures.
func Recount(pages Pages) (*Verified, error) { return verify(pages, true) }

func verify(pages Pages, recount bool) (*Verified, error) {
	var last *pb.Page
	c := content{seed: maphash.MakeSeed(), live: map[uint64]livePair{}, attached: map[uint64]int64{}, leases: map[int64]bool{}, producers: map[string]savedProducer{}}
	for page, err := range pages {
		if err != nil {
			return nil, err
		}
		c.add(page)
		last = page
	}
	summary := proto.CloneOf(last.Summary)
	if recount {
		summary.Keys, summary.DataBytes = min(summary.Keys, int64(len(c.live))), min(summary.DataBytes, c.size())
	}
	if err := cmp.Or(c.err, c.check(summary)); err != nil {
		return nil, fmt.Errorf("%w: its checksums are right, but %w", ErrDamaged, err)
	}
	final := make([]bool, c.pairs)
	for _, pair := range c.live {
		final[pair.position] = true
	}
	return &Verified{summary, last.Audited, c.produced(), last.Revocations, last.HasRevocations, c.size(), final, last.Summary}, nil
}

// TooLargeError names a key that no request can hold. An etcd with a higher limit may have one.
type TooLargeError struct{ pair *pb.KeyValue }

func (e *TooLargeError) Error() string {
	return fmt.Sprintf("the key %.200q, with a value of %d bytes, is too large for a request", e.pair.Key, len(e.pair.Value))
}

// content is an outline of the state that a backup's pages build. A key may come again in
// a later page, so keys are remembered, by their hashes. Should two collide, a sound
// backup is refused, and passes the next time, under another seed.
type content struct {
	seed maphash.Seed
	// live has the latest pair of each live key, and attached its lease, if any.
	live         map[uint64]livePair
	attached     map[uint64]int64
	leases       map[int64]bool
	producers    map[string]savedProducer
	lastRevision int64
	pairs        int64
	err          error
}

// livePair is where a pair comes among all those of the file, and what the quota charges for it.
type livePair struct{ position, size int64 }

type savedProducer struct {
	sequence uint64
	size     int64
}

func (c *content) produced() Producers {
	all := Producers{Sequences: map[string]uint64{}}
	for name, p := range c.producers {
		all.Sequences[name] = p.sequence
		all.Bytes += p.size
	}
	return all
}

func (c *content) add(page *pb.Page) {
	if page.Afresh {
		clear(c.live)
		clear(c.attached)
	}
	for part := range parts(page, new(stepBytes)) {
		c.validate(&pb.RestoreRequest{Step: &pb.RestoreRequest_Page{Page: part}})
	}
	for _, pair := range page.Kvs {
		key, position := maphash.Bytes(c.seed, pair.Key), c.pairs
		c.pairs++
		c.lastRevision = max(c.lastRevision, pair.ModRevision)
		delete(c.attached, key)
		if pair.Version == 0 {
			delete(c.live, key)
			continue
		}
		c.live[key] = livePair{position, int64(quotaOverhead + len(pair.Key) + len(pair.Value))}
		if pair.Lease != 0 {
			c.attached[key] = pair.Lease
		}
	}
	for _, lease := range page.Leases {
		c.leases[lease.Id] = true
	}
	for _, p := range page.Producers {
		c.producers[string(p.Name)] = savedProducer{p.Sequence, kvapi.ProducerBytes(p)}
	}
}

// validate applies the group's own rules to one step of the restore.
func (c *content) validate(step *pb.RestoreRequest) {
	const longest = math.MaxUint64 // on the wire
	step.Id = math.MaxUint32
	session := &pb.Session{Id: longest, Epoch: longest, Sequence: longest, AnsweredBelow: longest}
	if err := kvapi.Validate(&pb.Request{Session: session, Op: &pb.Request_Restore{Restore: step}}); err != nil && c.err == nil {
		if pairs := step.GetPage().GetKvs(); len(pairs) == 1 && errors.Is(err, pb.Error_ERROR_REQUEST_TOO_LARGE) {
			err = &TooLargeError{pairs[0]}
		}
		c.err = fmt.Errorf("a group would refuse part of it: %w", err)
	}
}

func (c *content) size() int64 {
	size := c.produced().Bytes + int64(quotaOverhead*len(c.leases))
	for _, pair := range c.live {
		size += pair.size
	}
	return size
}

// check compares the content with the summary, by which a restore judges the quota beforehand.
func (c *content) check(summary *pb.Summary) error {
	c.validate(&pb.RestoreRequest{Step: &pb.RestoreRequest_Begin{Begin: summary}})
	pool, size := c.produced().Bytes, c.size()
	switch {
	case uint64(c.lastRevision) > summary.Index:
		return fmt.Errorf("a key has revision %d, beyond the backup's index %d", c.lastRevision, summary.Index)
	case len(c.leases) > kvapi.MaxLeases:
		return fmt.Errorf("it holds %d leases, and a group takes %d", len(c.leases), kvapi.MaxLeases)
	case pool > kvapi.MaxProducerBytes:
		return fmt.Errorf("it holds %d bytes of producers, and a group takes %d", pool, kvapi.MaxProducerBytes)
	case int64(len(c.producers)) != summary.Producers:
		return fmt.Errorf("it holds %d producers, and its summary says %d", len(c.producers), summary.Producers)
	case int64(len(c.live)) != summary.Keys || int64(len(c.leases)) != summary.Leases || size > summary.DataBytes:
		return fmt.Errorf("it holds %d keys and %d leases in %d bytes, and its summary says %d, %d and %d",
			len(c.live), len(c.leases), size, summary.Keys, summary.Leases, summary.DataBytes)
	}
	for _, lease := range c.attached {
		if !c.leases[lease] {
			return fmt.Errorf("a key's lease, %x, is missing", lease)
		}
	}
	return c.err
}
