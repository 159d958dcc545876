package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/keelhaul/keelhaul/client"
)

// A way is one API. Each method panics if its call fails.
type way interface {
	put(key, value string)
	// list returns the values under a prefix, in the order of their keys.
	list(prefix string, limit int) []string
	get(key string) string
	// watch returns a function that waits for a key's next value.
	watch(ctx context.Context, key string) (next func() string)
	// lock takes a lock on a lease, and returns the function that gives it up.
	lock(name string, session *concurrency.Session) (unlock func())
}

// transactor is a way that has transactions. create puts some keys, if the first is missing.
type transactor interface {
	create(keys []string, value string) (succeeded bool)
}

var always = context.Background()

func each[T, U any](list []T, convert func(T) U) []U {
	converted := make([]U, len(list))
	for i, item := range list {
		converted[i] = convert(item)
	}
	return converted
}

type stockWay struct{ *clientv3.Client }

func (w stockWay) put(key, value string) { must(w.Put(always, key, value)) }
func (w stockWay) get(key string) string { return string(must(w.Get(always, key)).Kvs[0].Value) }

func (w stockWay) list(prefix string, limit int) (values []string) {
	for _, kv := range must(w.Get(always, prefix, clientv3.WithPrefix(), clientv3.WithLimit(int64(limit)))).Kvs {
		values = append(values, string(kv.Value))
	}
	return values
}

func (w stockWay) create(keys []string, value string) bool {
	puts := each(keys, func(key string) clientv3.Op { return clientv3.OpPut(key, value) })
	return must(w.Txn(always).If(clientv3.Compare(clientv3.Version(keys[0]), "=", 0)).Then(puts...).Commit()).Succeeded
}

func (w stockWay) watch(ctx context.Context, key string) func() string {
	events := w.Watch(ctx, key, clientv3.WithCreatedNotify())
	<-events
	return func() string { return string((<-events).Events[0].Kv.Value) }
}

func (stockWay) lock(name string, session *concurrency.Session) func() {
	mutex := concurrency.NewMutex(session, name)
	check(mutex.Lock(always))
	return func() { check(mutex.Unlock(always)) }
}

type ownWay struct{ *client.Client }

func (w ownWay) put(key, value string) { must(w.Put(always, key, []byte(value))) }
func (w ownWay) get(key string) string { return string(must(w.Get(always, key)).Value()) }

func (w ownWay) list(prefix string, limit int) []string {
	return each(must(w.Do(always, client.List(client.Prefix(prefix)).Limit(limit))).Entries, func(e client.Entry) string { return string(e.Value) })
}

func (w ownWay) create(keys []string, value string) bool {
	puts := each(keys, func(key string) client.Op { return client.Put(key, []byte(value)) })
	return must(w.Do(always, client.If(client.Missing(keys[0])).Then(puts...))).Succeeded
}

func (w ownWay) watch(ctx context.Context, key string) func() string {
	next, stop := iter.Pull2(w.Watch(ctx, client.Key(key), must(w.Get(ctx, key)).Stamp))
	context.AfterFunc(ctx, stop)
	return func() string {
		change, err, _ := next()
		return string(must(change, err).Events[0].Value)
	}
}

// lock takes a lease of its own each time, as that client does.
func (w ownWay) lock(name string, _ *concurrency.Session) func() {
	held := must(w.Lock(always, name, client.LockOptions{}))
	return func() { check(held.Unlock(always)) }
}

// web is the URL under which an API's calls are.
type web string

type object = map[string]any

var browser = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000, DisableCompression: true}}

func (w web) open(ctx context.Context, call string, request object) io.ReadCloser {
	response := must(browser.Do(must(http.NewRequestWithContext(ctx, http.MethodPost, string(w)+call, bytes.NewReader(must(json.Marshal(request)))))))
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		panic(fmt.Sprintf("%s%s: %s", w, call, must(io.ReadAll(response.Body))))
	}
	return response.Body
}

func post[Reply any](w web, call string, request object) (reply Reply) {
	body := w.open(always, call, request)
	defer body.Close()
	check(json.Unmarshal(must(io.ReadAll(body)), &reply))
	return reply
}

// jsonWay is etcd's API as JSON.
type jsonWay struct{ web }

type jsonKV struct{ Value []byte }

func (kv jsonKV) text() string { return string(kv.Value) }

func (w jsonWay) put(key, value string) {
	post[struct{}](w.web, "kv/put", object{"key": []byte(key), "value": []byte(value)})
}

func (w jsonWay) get(key string) string {
	return post[struct{ Kvs []jsonKV }](w.web, "kv/range", object{"key": []byte(key)}).Kvs[0].text()
}

func (w jsonWay) list(prefix string, limit int) []string {
	request := object{"key": []byte(prefix), "range_end": []byte(clientv3.GetPrefixRangeEnd(prefix)), "limit": limit}
	return each(post[struct{ Kvs []jsonKV }](w.web, "kv/range", request).Kvs, jsonKV.text)
}

func (w jsonWay) create(keys []string, value string) bool {
	puts := each(keys, func(key string) object {
		return object{"request_put": object{"key": []byte(key), "value": []byte(value)}}
	})
	missing := object{"key": []byte(keys[0]), "target": "VERSION", "result": "EQUAL", "version": 0}
	return post[struct{ Succeeded bool }](w.web, "kv/txn", object{"compare": []object{missing}, "success": puts}).Succeeded
}

func (w jsonWay) watch(ctx context.Context, key string) func() string {
	lines := json.NewDecoder(w.open(ctx, "watch", object{"create_request": object{"key": []byte(key)}}))
	check(lines.Decode(new(object)))
	return func() string {
		var line struct {
			Result struct{ Events []struct{ KV jsonKV } }
		}
		check(lines.Decode(&line))
		return line.Result.Events[0].KV.text()
	}
}

func (w jsonWay) lock(name string, session *concurrency.Session) func() {
	held := post[struct{ Key []byte }](w.web, "lock/lock", object{"name": []byte(name), "lease": fmt.Sprint(session.Lease())})
	return func() { post[struct{}](w.web, "lock/unlock", object{"key": held.Key}) }
}

// httpWay is Keelhaul's own API over HTTP.
type httpWay struct{ web }

type httpEntry struct{ Key, Value string }

func (w httpWay) put(key, value string) {
	post[struct{}](w.web, "put", object{"key": key, "value": value})
}
func (w httpWay) get(key string) string {
	return post[httpEntry](w.web, "get", object{"key": key}).Value
}

func (w httpWay) list(prefix string, limit int) []string {
	page := post[struct{ Entries []httpEntry }](w.web, "list", object{"prefix": prefix, "limit": limit})
	return each(page.Entries, func(e httpEntry) string { return e.Value })
}

func (w httpWay) watch(ctx context.Context, key string) func() string {
	lines := json.NewDecoder(w.open(ctx, "watch", object{"key": key}))
	check(lines.Decode(new(object)))
	return func() string {
		var line struct{ Events []httpEntry }
		for len(line.Events) == 0 {
			check(lines.Decode(&line))
		}
		return line.Events[0].Value
	}
}

func (w httpWay) lock(name string, session *concurrency.Session) func() {
	for {
		request := object{"name": name, "lease": fmt.Sprint(session.Lease()), "wait_ms": 10_000}
		if key := post[httpEntry](w.web, "lock", request).Key; key != "" {
			return func() { post[struct{}](w.web, "unlock", object{"key": key}) }
		}
	}
}
