package sim

import (
	"math"
	"reflect"
)

// scrambleSome damages a few places. It finds each by a random descent, so that
// a lone counter is hit as often as a whole log.
func (g *Group) scrambleSome(root any, places int) {
	for range places {
		var descend func(reflect.Value)
		depth := 0
		descend = func(v reflect.Value) {
			depth++
			switch {
			case spared(v.Type()) || depth > 32:
			case v.CanSet() && (isLeaf(v) || g.chance(0.1)) && g.damage(v):
			case v.CanAddr() && depth > 3 && g.chance(0.03):
				g.scrambleAll(v.Addr().Interface(), 1)
			default:
				parts(v, g.random.IntN, descend)
			}
		}
		descend(reflect.ValueOf(root))
	}
}

// scrambleAll damages each place with the given chance.
func (g *Group) scrambleAll(root any, chance float64) {
	walk(root, func(v reflect.Value) bool {
		leaf := isLeaf(v)
		if v.CanSet() && g.chance(chance) && (leaf || g.chance(0.1)) && g.damage(v) {
			return false
		}
		return !leaf
	})
}

// damage changes a value as a whole, if it is of a kind that can be.
func (g *Group) damage(v reflect.Value) bool {
	if donors := g.donors.byType[v.Type()]; len(donors) > 0 && (v.Kind() == reflect.Struct || g.chance(0.3)) {
		v.Set(deepCopy(pick(g, donors...)))
		return true
	}
	switch {
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanUint():
		v.SetUint(g.badNumber(v.Uint(), v.Type().Bits()))
	case v.CanInt():
		v.SetInt(int64(g.badNumber(uint64(v.Int()), v.Type().Bits())))
	case v.CanFloat():
		v.SetFloat(math.Float64frombits(g.random.Uint64()))
	case v.Kind() == reflect.String:
		v.SetString(v.String()[:g.random.IntN(v.Len()+1)])
	case isBytes(v) && v.Len() > 0 && (v.Kind() == reflect.Array || g.chance(0.8)):
		g.corruptBytes(v.Bytes())
	case v.Kind() == reflect.Slice && v.Len() > 0:
		i, j := g.random.IntN(v.Len()), g.random.IntN(v.Len())
		switch g.random.IntN(3) {
		case 0:
			v.Set(v.Slice(0, i))
		case 1:
			v.Set(v.Slice(i, v.Len()))
		default:
			v.Index(i).Set(v.Index(j))
		}
	case v.Kind() == reflect.Map && v.Len() > 0:
		v.SetMapIndex(pick(g, sortedKeys(v)...), reflect.Value{})
	default:
		return false
	}
	return true
}

// badNumber is random, or one bit off, or nearly right, or at an edge.
func (g *Group) badNumber(old uint64, bits int) uint64 {
	small, top := g.random.Uint64N(8), uint64(1)<<(bits-1)
	return pick(g, g.random.Uint64(), old^1<<g.random.IntN(bits), old+small+1, old-small-1, 0, small, top-4+small, 2*top-1-small)
}

// corruptBytes flips a bit, or overwrites a stretch with noise or zeros.
func (g *Group) corruptBytes(bytes []byte) {
	if len(bytes) == 0 {
		return
	}
	from := g.random.IntN(len(bytes))
	stretch := bytes[from:min(len(bytes), from+1+g.random.IntN(pick(g, 8, 512)))]
	if g.chance(0.15) {
		stretch = bytes
	}
	switch g.random.IntN(3) {
	case 0:
		bytes[from] ^= 1 << g.random.IntN(8)
	case 1:
		clear(stretch)
	default:
		for i := range stretch {
			stretch[i] = byte(g.random.Uint32())
		}
	}
}

// donors are values that were once valid somewhere: certificates, entries, votes, seals, marks and
// nonces, with all their checksums and signatures. The scrambler plants them in the wrong places.
// Random bytes only test the checksums; donors test the protocol.
type donors struct {
	byType map[reflect.Type][]reflect.Value
}

func (d *donors) keep(g *Group, root any) {
	if d.byType == nil {
		d.byType = map[reflect.Type][]reflect.Value{}
	}
	walk(root, func(v reflect.Value) bool {
		t := v.Type()
		if v.CanSet() && t.PkgPath() != "" && !v.IsZero() {
			if kept := d.byType[t]; len(kept) < 8 {
				d.byType[t] = append(kept, deepCopy(v))
			} else if g.chance(0.3) {
				kept[g.random.IntN(len(kept))] = deepCopy(v)
			}
		}
		return v.Kind() != reflect.Array && !isBytes(v)
	})
}
