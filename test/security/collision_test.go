package security

import (
	"bytes"
	"context"
	bin "encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// In these attacks a limited client makes two chunks with the same XXH3. When that named the blobs
// of a checkpoint, only the first of the two was saved. A value of this size has a chunk to itself.
const loneValue = 5000

// Two keys share a hash. The checkpoint then had one chunk twice, and no replica could load it.
func TestCollidingChunksSurviveARestart(t *testing.T) {
	a := startCollider(t)
	revision := a.revision() + 1
	first, second := chunkOf(1, newRecord(revision, 1)), chunkOf(2, newRecord(revision, 2))
	collide(t, first, second)
	filler := make([]byte, loneValue)
	a.create(revision, filler, first[len(first)-loneValue:], second[len(second)-loneValue:], filler)
	a.forceCheckpoints()
	a.restartAll()
	a.expect(1, first[len(first)-loneValue:])
	a.expect(2, second[len(second)-loneValue:])
}

// A new value shares a hash with the old one. Checkpoints then kept the old value, and a restart
// undid the confirmed write within the same epoch.
func TestCollidingOverwriteSurvivesARestart(t *testing.T) {
	a, filler := startCollider(t), make([]byte, loneValue)
	created := a.revision() + 1
	a.create(created, filler, filler, filler, filler)
	a.forceCheckpoints()

	// The second version has a longer head, so its value is shorter by as much.
	revision := a.revision() + 1
	var shortcuts []byte
	for bits := 17; bits >= 5 && created>>bits == revision>>bits; bits -= 3 {
		shortcuts = append(shortcuts, numbers(revision-created, 1)...)
	}
	head := append(numbers(revision, 0, revision-created, 2, 0, int64(len(shortcuts))), shortcuts...)
	record := newRecord(created, 1)
	before := chunkOf(1, record)
	copy(record, head)
	after := chunkOf(1, record)
	collide(t, before, after)
	value := after[len(after)-len(record)+len(head):]
	a.commit(revision, clientv3.OpPut(collidingKey(1), string(value)))
	a.forceCheckpoints()
	a.restartAll()
	a.expect(1, value)
}

type collider struct{ *identity }

func startCollider(t *testing.T) collider {
	a := collider{startGroup(t, 3, true).issue("feeder-7", "--write", "feeder/7/")}
	a.put("feeder/7/z", "")
	return a
}

func (a collider) put(key, value string) {
	eventually(a.t, func(ctx context.Context) error { return errorOf(a.own.Put(ctx, key, []byte(value))) })
}

func (a collider) revision() (revision int64) {
	eventually(a.t, func(ctx context.Context) error {
		response, err := a.etcd.Get(ctx, "feeder/7/z")
		if err == nil {
			revision = response.Header.Revision
		}
		return err
	})
	return revision
}

// commit applies the puts once, at a revision that the attack has reckoned with.
func (a collider) commit(revision int64, puts ...clientv3.Op) {
	eventually(a.t, func(ctx context.Context) error {
		key := string(puts[0].KeyBytes())
		return errorOf(a.etcd.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "<", revision)).Then(puts...).Commit())
	})
	if now := a.revision(); now != revision {
		a.t.Fatalf("the revision is %d, and the attack needs %d", now, revision)
	}
}

func (a collider) create(revision int64, values ...[]byte) {
	var puts []clientv3.Op
	for i, value := range values {
		puts = append(puts, clientv3.OpPut(collidingKey(i), string(value)))
	}
	a.commit(revision, puts...)
}

// forceCheckpoints writes enough that a restart no longer replays what came before.
// The writer has all rights, because a limited client's writes are rationed.
func (a collider) forceCheckpoints() {
	operator, value := collider{a.group.identity("client")}, make([]byte, 1<<20)
	for i := range 100 {
		rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		operator.put(fmt.Sprint("feeder/7/z", i%4), string(value))
	}
}

func (a collider) restartAll() {
	epoch := cluster.ReadStatus(a.Endpoints()[0]).Epoch
	for _, restart := range []func(){a.Kill(0), a.Kill(1), a.Kill(2)} {
		restart()
	}
	a.awaitServing()
	if now := cluster.ReadStatus(a.Endpoints()[0]).Epoch; now != epoch {
		a.t.Errorf("the epoch went from %d to %d", epoch, now)
	}
}

func (a collider) expect(i int, value []byte) {
	eventually(a.t, func(ctx context.Context) error {
		response, err := a.etcd.Get(ctx, collidingKey(i))
		if err == nil && (len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, value)) {
			a.t.Errorf("%s does not have the value that was confirmed", collidingKey(i))
		}
		return err
	})
}

func collidingKey(i int) string { return fmt.Sprint("feeder/7/", i, "-") }

func numbers(all ...int64) (encoded []byte) {
	for _, n := range all {
		encoded = bin.AppendUvarint(encoded, uint64(n))
	}
	return encoded
}

// newRecord is how the state machine stores the first version of a key, with a value of zeros.
func newRecord(revision, step int64) []byte {
	return append(numbers(revision, step, 0, 1, 0, 0), make([]byte, loneValue)...)
}

// chunkOf is the chunk that holds the i-th key alone.
func chunkOf(i int, record []byte) []byte {
	pair := func(a, b string) string { return string(numbers(int64(len(a)), int64(len(b)))) + a + b }
	low, high := fmt.Sprint("kfeeder/7/", i), fmt.Sprint("kfeeder/7/", i+1)
	return []byte("\x00" + pair(low, high) + pair("k"+collidingKey(i), string(record)))
}

// collide rewrites bytes 512 to 640 of b, so that b has the same XXH3 as a. The two must differ
// only within the first 1,024 bytes. There, a word that has one half equal to XXH3's published
// secret adds itself to one accumulator and nothing else, so two such words cancel any difference.
func collide(t *testing.T, a, b []byte) {
	secret := must(hex.DecodeString("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221" +
		"b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8" +
		"a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364eac5ac8334d3ebc3c581a0fffa1363eb" +
		"170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"))
	const low, high = 1<<32 - 1, 1<<64 - 1<<32
	le := bin.LittleEndian
	accumulate := func(data []byte) (sums [8]uint64) {
		for stripe := range 16 {
			for i := range 8 {
				word := le.Uint64(data[64*stripe+8*i:])
				keyed := word ^ le.Uint64(secret[8*stripe+8*i:])
				sums[i^1] += word
				sums[i] += keyed >> 32 * (keyed & low)
			}
		}
		return sums
	}
	add := func(want, have [8]uint64) {
		for i := range 8 {
			difference := want[i^1] - have[i^1]
			le.PutUint64(b[64*8+8*i:], le.Uint64(secret[8*8+8*i:])&low|difference&high)
			le.PutUint64(b[64*9+8*i:], le.Uint64(secret[8*9+8*i:])&high|difference&low)
		}
	}
	add([8]uint64{}, [8]uint64{})
	if add(accumulate(a), accumulate(b)); checksum.Of(a) != checksum.Of(b) {
		t.Fatal("the chunks do not collide")
	}
}
