package etcdapi

import (
	"math/bits"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// This file does what protobuf's decoder and translate.go do together, with no table and no allocation. It
// reads only what clients' libraries write, and gives up on anything else. A fuzz test holds it to those two.

// A shape has the numbers of a message's fields as bits: those that are numbers, and those that are bytes.
type shape struct{ numbers, texts uint64 }

func bitsOf(numbers ...int) (set uint64) {
	for _, n := range numbers {
		set |= 1 << n
	}
	return set
}

var (
	rangeShape   = shape{bitsOf(3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13), bitsOf(1, 2)}
	putShape     = shape{bitsOf(3, 4, 5, 6), bitsOf(1, 2)}
	deleteShape  = shape{bitsOf(3), bitsOf(1, 2)}
	compareShape = shape{bitsOf(1, 2, 4, 5, 6, 8), bitsOf(3, 7)}
	opShape      = shape{0, bitsOf(1, 2, 3)}
	renewalShape = shape{bitsOf(1), 0}
)

// A flat message has each field at most once.
type flat struct {
	numbers [14]int64
	texts   [8][]byte
	present uint64
}

// nextField takes a number or some bytes from a message. The field is 0 if there is anything else.
func nextField(data []byte) (field int, number int64, text, rest []byte) {
	n, kind, size := protowire.ConsumeTag(data)
	if size < 0 || n > 63 {
		return 0, 0, nil, nil
	}
	switch data = data[size:]; kind {
	case protowire.VarintType:
		if value, size := protowire.ConsumeVarint(data); size >= 0 {
			return int(n), int64(value), nil, data[size:]
		}
	case protowire.BytesType:
		if value, size := protowire.ConsumeBytes(data); size >= 0 {
			return int(n), 0, value, data[size:]
		}
	}
	return 0, 0, nil, nil
}

func (f *flat) read(data []byte, s shape) bool {
	for len(data) > 0 {
		field, number, text, rest := nextField(data)
		switch bit := uint64(1) << field &^ f.present; {
		case text == nil && s.numbers&bit != 0:
			f.numbers[field] = number
		case text != nil && s.texts&bit != 0:
			f.texts[field] = text
		default:
			return false
		}
		f.present, data = f.present|1<<field, rest
	}
	return true
}

// A workbench has the memory for a decoded request, which lasts until it has been wrapped.
type workbench struct {
	request v1.Request
	read    v1.Request_Range
	put     v1.Request_Put
	delete  v1.Request_DeleteRange
	txn     v1.Request_Txn
	whole   v1.TxnRequest
	parts   []*part
	used    int
}

// A part is the memory for one comparison or operation.
type part struct {
	compare  v1.Compare
	op       v1.Op
	readOp   v1.Op_Range
	putOp    v1.Op_Put
	deleteOp v1.Op_DeleteRange
	read     v1.RangeRequest
	put      v1.PutRequest
	delete   v1.DeleteRangeRequest
}

var workbenches = sync.Pool{New: func() any { return new(workbench) }}

// maxQuickParts is more than a valid transaction without nesting has.
const maxQuickParts = 400

func (w *workbench) part() *part {
	if w.used == len(w.parts) {
		w.parts = append(w.parts, new(part))
	}
	w.used++
	return w.parts[w.used-1]
}

// A quickMethod decodes a request, or returns nil. The result shares the encoded bytes.
type quickMethod func(w *workbench, encoded []byte) *v1.Request

func (w *workbench) decodeRange(encoded []byte) *v1.Request {
	p := w.part()
	if !p.decodeRange(encoded) {
		return nil
	}
	p.read.MayEndEarly = true
	w.read.Range, w.request.Op = &p.read, &w.read
	return &w.request
}

func (w *workbench) decodePut(encoded []byte) *v1.Request {
	p := w.part()
	if !p.decodePut(encoded) {
		return nil
	}
	w.put.Put, w.request.Op = &p.put, &w.put
	return &w.request
}

func (w *workbench) decodeDelete(encoded []byte) *v1.Request {
	p := w.part()
	if !p.decodeDelete(encoded) {
		return nil
	}
	w.delete.DeleteRange, w.request.Op = &p.delete, &w.delete
	return &w.request
}

func (w *workbench) decodeTxn(encoded []byte) *v1.Request {
	txn := &w.whole
	txn.Compare, txn.Success, txn.Failure = txn.Compare[:0], txn.Success[:0], txn.Failure[:0]
	for len(encoded) > 0 {
		field, _, text, rest := nextField(encoded)
		if encoded = rest; text == nil || w.used == maxQuickParts {
			return nil
		}
		switch p := w.part(); {
		case field == 1 && p.decodeCompare(text):
			txn.Compare = append(txn.Compare, &p.compare)
		case field == 2 && p.decodeOp(text):
			txn.Success = append(txn.Success, &p.op)
		case field == 3 && p.decodeOp(text):
			txn.Failure = append(txn.Failure, &p.op)
		default:
			return nil
		}
	}
	w.txn.Txn, w.request.Op = txn, &w.txn
	return &w.request
}

func (p *part) decodeRange(encoded []byte) bool {
	var f flat
	ok, n := f.read(encoded, rangeShape), &f.numbers
	p.read = v1.RangeRequest{
		Key: f.texts[1], RangeEnd: f.texts[2], Limit: n[3], Revision: n[4], SortOrder: v1.SortOrder(n[5]), SortTarget: v1.SortTarget(n[6]),
		KeysOnly: n[8] != 0, CountOnly: n[9] != 0, MinModRevision: n[10], MaxModRevision: n[11], MinCreateRevision: n[12], MaxCreateRevision: n[13],
	}
	return ok
}

func (p *part) decodePut(encoded []byte) bool {
	var f flat
	ok, n := f.read(encoded, putShape), &f.numbers
	p.put = v1.PutRequest{Key: f.texts[1], Value: f.texts[2], Lease: n[3], PrevKv: n[4] != 0, IgnoreValue: n[5] != 0, IgnoreLease: n[6] != 0}
	return ok
}

func (p *part) decodeDelete(encoded []byte) bool {
	var f flat
	ok := f.read(encoded, deleteShape)
	p.delete = v1.DeleteRangeRequest{Key: f.texts[1], RangeEnd: f.texts[2], PrevKv: f.numbers[3] != 0}
	return ok
}

func (p *part) decodeCompare(encoded []byte) bool {
	// The operand of each target is in the field of that number, from firstOperand on.
	const firstOperand, operands, valueField = 4, 0x1f0, 7
	var f flat
	if !f.read(encoded, compareShape) || bits.OnesCount64(f.present&operands) > 1 {
		return false
	}
	p.compare = v1.Compare{Relation: v1.Relation(f.numbers[1]), Target: v1.CompareTarget(f.numbers[2]), Key: f.texts[3]}
	if target := p.compare.Target; target == v1.CompareTarget_COMPARE_TARGET_VALUE {
		p.compare.Value = f.texts[valueField]
	} else if target >= 0 && target <= v1.CompareTarget_COMPARE_TARGET_LEASE {
		p.compare.Number = f.numbers[firstOperand+target]
	}
	return true
}

func (p *part) decodeOp(encoded []byte) bool {
	var f flat
	if !f.read(encoded, opShape) {
		return false
	}
	switch f.present {
	case 1 << 1:
		p.readOp.Range, p.op.Op = &p.read, &p.readOp
		return p.decodeRange(f.texts[1])
	case 1 << 2:
		p.putOp.Put, p.op.Op = &p.put, &p.putOp
		return p.decodePut(f.texts[2])
	case 1 << 3:
		p.deleteOp.DeleteRange, p.op.Op = &p.delete, &p.deleteOp
		return p.decodeDelete(f.texts[3])
	}
	return false
}
