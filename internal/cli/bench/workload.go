package bench

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

type operation int

const (
	opRead operation = iota
	opRenew
	opSwap
	opAdd
	opPut
	operationCount
)

var operationNames = [operationCount]string{"read", "renew", "compare-and-set", "add", "put"}

type mix struct {
	percent [operationCount]int
	watches int
}

var mixes = map[string]mix{
	"grid":   {percent: [...]int{40, 25, 20, 15, 0}},
	"writes": {percent: [...]int{10, 5, 15, 20, 50}},
	"reads":  {percent: [...]int{70, 25, 5, 0, 0}, watches: 5000},
	fleetMix: {}, // its controllers keep their own time
}

func (m mix) draw() operation {
	roll, op := rand.IntN(100), opRead
	for roll >= m.percent[op] {
		roll -= m.percent[op]
		op++
	}
	return op
}

// zipf draws ranks by the method of Gray et al., "Quickly Generating
// Billion-Record Synthetic Databases". The standard library's needs an exponent above 1.
type zipf struct {
	n, stride      int
	zeta, two, eta float64
}

const theta = 0.99

func newZipf(n int) zipf {
	z := zipf{n: n, two: 1 + math.Pow(0.5, theta)}
	exact := min(n, 10_000)
	for i := 1; i <= exact; i++ {
		z.zeta += math.Pow(float64(i), -theta)
	}
	z.zeta += (math.Pow(float64(n)+0.5, 1-theta) - math.Pow(float64(exact)+0.5, 1-theta)) / (1 - theta)
	z.eta = (1 - math.Pow(2/float64(n), 1-theta)) / (1 - z.two/z.zeta)
	for z.stride = int(float64(n) / math.Phi); gcd(z.stride, n) != 1; {
		z.stride++
	}
	return z
}

func (z zipf) draw() int {
	u := rand.Float64()
	switch {
	case u*z.zeta < 1:
		return z.place(0)
	case u*z.zeta < z.two:
		return z.place(1)
	}
	return z.place(min(z.n-1, int(float64(z.n)*math.Pow(z.eta*u-z.eta+1, 1/(1-theta)))))
}

// place scatters ranks over the keys, one to one, so that hot keys are not neighbours.
func (z zipf) place(rank int) int { return int(int64(rank+1) * int64(z.stride) % int64(z.n)) }

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// keyspace is a family of numbered keys, named by their common prefix.
type keyspace string

// keyBytes is the length of a setpoint's key under the default prefix.
const keyBytes = 32

func (k keyspace) key(number int) []byte {
	var digits [4]byte
	binary.BigEndian.PutUint32(digits[:], uint32(number))
	return hex.AppendEncode(append(make([]byte, 0, len(k)+8), k...), digits[:])
}

func (k keyspace) number(key []byte) (number int, ok bool) {
	_, err := fmt.Sscanf(string(key[min(len(k), len(key)):]), "%x", &number)
	return number, err == nil && number >= 0 && string(k.key(number)) == string(key)
}

// A value is a checksum of its key and of the random bytes that follow, so that
// any reader, in any process, can tell it from garbage and from another key's.
const (
	checksumBytes = 8
	smallestValue = 30
	largestValue  = 50_000
)

func newValue(key []byte, size int) []byte {
	value := make([]byte, size+7)
	for i := checksumBytes; i < size; i += 8 {
		binary.LittleEndian.PutUint64(value[i:], rand.Uint64())
	}
	return sealed(key, value[:size])
}

func sealed(key, value []byte) []byte {
	binary.LittleEndian.PutUint64(value, xxh3.HashSeed(value[checksumBytes:], xxh3.Hash(key)))
	return value
}

// checksum returns a value's checksum, and whether the value is whole and is this key's.
func checksum(key, value []byte) (sum uint64, ok bool) {
	if len(value) < smallestValue {
		return 0, false
	}
	sum = binary.LittleEndian.Uint64(value)
	return sum, sum == xxh3.HashSeed(value[checksumBytes:], xxh3.Hash(key))
}

// spreadSize draws from a Pareto distribution of shape 1 between the smallest
// and the largest value. Its mean, 222 bytes, keeps records near 256.
func spreadSize() int {
	return int(smallestValue / (1 - rand.Float64()*(1-float64(smallestValue)/largestValue)))
}
