package blobs

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// recipe is the patches that make a chunk of its base, lowest first. They are read before the bases.
type recipe struct {
	hash  checksum.Hash
	steps []step
}

type step struct {
	segment, offset, span uint32
	bytes                 []byte // once they have been read
}

func recipeOf(c *chain) *recipe {
	if c.length < 2 {
		return nil
	}
	r := &recipe{c.head().hash, make([]step, 0, c.length-1)}
	for _, q := range slices.Backward(c.pieces()[:c.length-1]) {
		r.steps = append(r.steps, step{segment: q.segment, offset: q.offset, span: uint32(q.patch.header().span())})
	}
	return r
}

// weight is the bytes in the patches.
func (r *recipe) weight() (bytes int) {
	for i := 0; r != nil && i < len(r.steps); i++ {
		bytes += int(r.steps[i].span)
	}
	return bytes
}

// patchItems returns an item for each step of these, whose i is its place in the recipe.
func patchItems(items []item) (patches []item) {
	for _, it := range items {
		for i := 0; it.recipe != nil && i < len(it.recipe.steps); i++ {
			s := &it.recipe.steps[i]
			patches = append(patches, item{entry{offset: s.offset, shape: s.span & MaxSize}, s.segment, i, it.recipe})
		}
	}
	return patches
}

// unchecked returns what there is of so many bytes at an offset of a file, in data that begins at another.
func unchecked(data []byte, offset, at uint32, size int) []byte {
	data = data[min(uint(at-offset), uint(len(data))):]
	return data[:min(size, len(data))]
}

func (it *item) keepBody(data []byte, offset uint32) {
	it.recipe.steps[it.i].bytes = slices.Clone(unchecked(data, offset, it.offset, it.size()))
}

// maker has the memory in which patches are applied.
type maker struct {
	between [2][]byte
	made    []byte
}

// reset gives up the chunks that it has made.
func (m *maker) reset() { m.made = m.made[:0] }

// apply returns what a patch, with its header, makes of a chunk, or nil. The result is good until the call after the next.
func (m *maker) apply(chunk, patch []byte) []byte {
	h, _, body := firstPatch(patch)
	made, ok := merkle.ApplyPatch(m.between[1][:0], chunk, body, int(h.size))
	if m.between[0], m.between[1] = made, m.between[0]; !ok {
		return nil
	}
	return made
}

// blob returns an item's blob if it is intact, given data that begins at this offset of the file. Of a chain
// only the result is hashed.
func (m *maker) blob(key *checksum.Key, it *item, data []byte, offset uint32) []byte {
	if it.recipe == nil {
		return it.in(key, data, offset)
	}
	chunk := unchecked(data, offset, it.offset+frameSize, it.size())
	for _, s := range it.recipe.steps {
		chunk = m.apply(chunk, s.bytes)
	}
	start := len(m.made)
	if m.made = append(m.made, chunk...); key.Of(m.made[start:]) != it.recipe.hash || !merkle.WellFormed(m.made[start:]) {
		return nil
	}
	return slices.Clip(m.made[start:])
}

// diagnose follows a chain that did not make its chunk up from the base, and returns the first frame
// that is not as it should be. If a patch is to blame and its pack is not, it disowns the patch.
func (p *Set) diagnose(hash checksum.Hash) (suspects []item) {
	c := p.follow(hash)
	if !c.complete() {
		return nil
	}
	base := run{{entry: *c.base().entry, segment: c.base().segment}}
	chunk := slices.Clone(base[0].in(&p.key, p.bytes(base), base.start()))
	if chunk == nil {
		return base
	}
	for _, q := range slices.Backward(c.pieces()[:c.length-1]) {
		g := p.segment(q.segment)
		pack := g.packOf(q.patch)
		if pack == nil {
			return []item{{entry: *q.entry, segment: q.segment}} // it is not as in the table, so the file is searched
		}
		data := g.bytes(&p.scratch, pack.offset, pack.end(), false)
		body := q.patch.bodyIn(data, pack.offset)
		if body == nil || !pack.framed(&p.key, data, pack.offset) {
			return []item{{entry: *pack, segment: q.segment}}
		}
		if chunk, _ = merkle.ApplyPatch(nil, chunk, body, q.size()); p.key.Of(chunk) != q.hash || !q.usable(chunk) {
			p.disown(q.hash)
			break
		}
	}
	return nil
}
