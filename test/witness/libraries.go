package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A library is a client in another language, behind one of the programs in drivers. Such a program takes the name of its
// producer, reads lines of "CALL KEY NUMBER NUMBER VALUE", and prints what the HTTP API would.
type library struct {
	program, keys string
	endpoints     []string
}

type driver struct {
	tell func(call, key string, a, b int64, value []byte)
	next func() (plainReply, error)
}

func (l library) name() string { return filepath.Base(l.program) }

// start runs the program, as one client, until ctx or the recorder ends.
func (l library) start(ctx context.Context) driver {
	program := exec.Command(l.program, produced+l.name())
	program.Stderr, program.Env = os.Stderr, append(os.Environ(), "KEELHAUL_ENDPOINTS="+strings.Join(l.endpoints, ","))
	if l.keys != "" {
		program.Env = append(program.Env, "KEELHAUL_CACERT="+l.keys+"/ca.crt", "KEELHAUL_CERT="+l.keys+"/client.crt", "KEELHAUL_KEY="+l.keys+"/client.key")
	}
	in, out := must(program.StdinPipe()), json.NewDecoder(must(program.StdoutPipe()))
	must(0, program.Start())
	context.AfterFunc(ctx, func() { _, _ = program.Process.Kill(), program.Wait() })
	return driver{
		func(call, key string, a, b int64, value []byte) {
			fmt.Fprintf(in, "%s %s %d %d %s\n", call, key, a, b, value)
		},
		func() (reply plainReply, err error) {
			err = out.Decode(&reply)
			return reply, err
		},
	}
}

// ask waits as long as the library does. One that crashes ends the record.
func (d driver) ask(r plainRequest) plainReply {
	d.tell(r.call, cmp.Or(r.Key, r.Prefix), r.Sequence, r.Modified, r.Value)
	return must(d.next())
}

func (l library) door() *door {
	d := l.start(context.Background())
	call := func(_ context.Context, r plainRequest) (plainReply, error) { return d.ask(r), nil }
	watch := func(ctx context.Context, after Stamp, deliver func(Stamp, []Event)) int64 {
		watcher := l.start(ctx)
		watcher.tell("watch", watched, after.Epoch, after.Index, nil)
		return deliverLines(watcher.next, deliver)
	}
	return &door{name: l.name(), plain: true, send: plainCaller(call).send, watch: watch}
}

// holdThrough is hold for a library. Each call of "held" takes 20 ms.
func (r *recorder) holdThrough(name string, d driver) {
	lock := d.ask(plainRequest{call: "lock", Key: heldLock, Sequence: leaseTTL})
	if lock.Error != "" {
		return
	}
	defer d.ask(plainRequest{call: "unlock", Key: heldLock})
	r.keep(Hold{Client: name, Token: uint64(lock.Token)}, func() bool { return d.ask(plainRequest{call: "held", Key: heldLock}).Held })
}

// workPlainly is work for a plain door.
func (r *recorder) workPlainly(d *door) {
	f := fmt.Sprint(watched, rand.N(feeders), "/")
	get := Op{Do: "get", Span: Span{Key: f + "a"}}
	ops := []Op{get, {Do: "get", Span: prefix(f)}, r.put(f + string(rune('a'+rand.N(5)))), {Do: "delete", Span: Span{Key: f + "b"}}, {Do: "add", Span: Span{Key: f + "n"}}}
	choice := rand.N(len(ops))
	if c := r.keys(d, patience, &Call{Kind: "kv", Then: []Op{ops[choice]}}); choice == 0 && c.found(0).Mod != 0 {
		r.keys(d, patience, &Call{Kind: "kv", If: &Guard{Span: get.Span, At: c.found(0).Mod}, Then: []Op{r.put(get.Key)}})
	}
}
