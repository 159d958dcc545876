//go:build controllers

package controllers

import (
	"testing"

	"github.com/keelhaul/keelhaul/client"
)

// The other languages give a revision's events in order.
func TestAChangeInPythonHasOnlyTheLastEventOfEachKey(t *testing.T) {
	t.Parallel()
	s := &scene{T: t, group: startGroup(t, 1, false), language: "python"}
	s.network = startNetwork(t, s.Endpoints()[0])
	c := s.connect("client", patience)
	c.want("watch z/", "ok")
	c.hears("snapshot")
	put, deletion := client.Put("z/k", []byte("v")), client.DeleteAll(client.Prefix(""))
	s.do(client.Txn(put, deletion))
	c.hears("change z/k")
	s.put("z/k", "old")
	c.hears("change z/k=old")
	s.do(client.Txn(deletion, put))
	c.hears("change z/k=v")
}
