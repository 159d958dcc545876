package disk

import "os"

// Span is a range of a file to be read.
type Span struct {
	File   File
	Offset int64
	Size   int
	// Data is as much of it as there was.
	Data []byte
}

// sector is the least that most devices read.
const sector = 512

// A Gatherer reads many spans at once, for one goroutine. What is not in the page cache is read past it, in whole
// sectors. The cache would take whole pages of the device, which for a span of a few kilobytes is twice the bytes.
type Gatherer struct {
	// coarse is set once a device has refused a sector, after which it is asked for Blocks.
	coarse  bool
	scratch []byte
}

// deviceRead is a read past the page cache. Got is the bytes that it gave.
type deviceRead struct {
	span   *Span
	file   *os.File
	offset int64
	data   []byte
	got    int
}

// Read sets each span's Data, which is good until the next call, and returns about how many bytes that took of the device.
func (g *Gatherer) Read(spans []Span) (bytes int) {
	unit := sector
	if g.coarse {
		unit = Block
	}
	rounded := func(s *Span) int { return (int(s.Offset%int64(unit)) + s.Size + unit - 1) / unit * unit }
	for i := range spans {
		bytes += rounded(&spans[i])
	}
	if len(g.scratch) < bytes || misalignment(g.scratch) != 0 {
		g.scratch = Aligned(bytes + bytes/4)
	}
	var reads []deviceRead
	var cached []*Span
	var last, direct = (*osFile)(nil), (*os.File)(nil)
	for i, room := 0, g.scratch; i < len(spans); i++ {
		s := &spans[i]
		data := room[:rounded(s)]
		s.Data, room = data[s.Offset%int64(unit):][:s.Size], room[len(data):]
		real, ok := underlying(s.File)
		if ok = ok && s.Size > 0 && surelyAbsent(real.file, s.Offset, int64(s.Size)); ok && real != last {
			if last, direct = real, reopenDirect(real.file, real.identity); direct != nil {
				defer direct.Close()
			}
		}
		if ok && direct != nil {
			reads = append(reads, deviceRead{span: s, file: direct, offset: s.Offset - s.Offset%int64(unit), data: data})
		} else {
			cached = append(cached, s)
		}
	}
	g.coarse = readAbreast(reads) || g.coarse
	for _, r := range reads {
		if skip := int(r.span.Offset - r.offset); r.got >= skip+r.span.Size {
			_, _ = r.span.File.ReadAt(nil, r.offset) // for whoever observes the file
		} else {
			cached = append(cached, r.span)
		}
	}
	for _, s := range cached {
		Expect(s.File, s.Offset, s.Size)
	}
	for _, s := range cached {
		n, _ := s.File.ReadAt(s.Data, s.Offset)
		s.Data = s.Data[:n]
	}
	return bytes
}
