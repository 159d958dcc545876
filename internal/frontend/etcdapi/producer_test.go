package etcdapi

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestStockClientNamesAProducerByAComparison(t *testing.T) {
	ctx, client := stockClient(t, newBackend(t))
	key := producerPrefix + "rtu"
	at := func(sequence string) clientv3.Cmp { return clientv3.Compare(clientv3.Value(key), "=", sequence) }
	put := func(value string, conditions ...clientv3.Cmp) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).If(conditions...).Then(clientv3.OpPut("k", value)).Commit()
	}
	for i, value := range []string{"small", strings.Repeat("guarded", 1000), strings.Repeat("large", 50_000)} {
		first := must(put(value, at(fmt.Sprint(i+1))))
		later := must(client.Put(ctx, "k", "later")).Header.Revision
		again := must(put(value, at(fmt.Sprint(i+1))))
		if !first.Succeeded || len(first.Responses) != 1 || !again.Succeeded || again.Header.Revision != later ||
			len(again.Responses) != 2 || again.Responses[1].GetResponseRange().Kvs[0].ModRevision != first.Header.Revision {
			t.Fatal(first, "and then", again)
		}
	}
	for i, c := range []struct {
		want       codes.Code
		conditions []clientv3.Cmp
	}{
		{codes.Aborted, []clientv3.Cmp{at("2")}},
		{codes.AlreadyExists, []clientv3.Cmp{at("3")}},
		{codes.InvalidArgument, []clientv3.Cmp{at("99999999999999999999")}},
		{codes.InvalidArgument, []clientv3.Cmp{at("4"), at("5")}},
		{codes.InvalidArgument, []clientv3.Cmp{at("4").WithPrefix()}},
		{codes.InvalidArgument, []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "<", "4")}},
	} {
		if _, err := put("other", c.conditions...); status.Code(err) != c.want {
			t.Errorf("case %d: got %v, want %v", i, err, c.want)
		}
	}
	join := client.Txn(ctx).If(at("4"), clientv3.Compare(clientv3.CreateRevision("lock/7"), "=", 0))
	if _, err := join.Then(clientv3.OpPut("lock/7", "", clientv3.WithLease(7))).Else(clientv3.OpGet("lock/7")).Commit(); status.Code(err) != codes.InvalidArgument {
		t.Error("a lock's recipe got", err)
	}
	contains(t, string(must(client.Get(ctx, "k")).Kvs[0].Value), "later")
}

func TestEarlierSequenceIsAConflictInJSON(t *testing.T) {
	url, encode := "http://"+serve(t, newBackend(t), nil)+"/v3/kv/txn", base64.StdEncoding.EncodeToString
	send := func(sequence string) *http.Response {
		const body = `{"compare":[{"target":"VALUE","key":%q,"value":%q}],"success":[{"request_put":{"key":"aw=="}}]}`
		return post(t, url, strings.NewReader(fmt.Sprintf(body, encode([]byte(producerPrefix+"rtu")), encode([]byte(sequence)))))
	}
	contains(t, string(must(io.ReadAll(send("2").Body))), `"succeeded":true`)
	contains(t, string(must(io.ReadAll(send("2").Body))), `"mod_revision":"2"`)
	if code := send("1").StatusCode; code != http.StatusConflict {
		t.Error(code)
	}
}
