package server

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
)

func TestNoMemberIsListedWithAnAddressThatHasRotted(t *testing.T) {
	c := newGroup(t, 3)[0].Config
	s := newServer(c)
	defer s.replica.Close()
	api := nativeapi.New(s.batcher, nil)
	if list, err := api.Members(t.Context(), nil); len(list.GetMembers()) != 3 {
		t.Fatal(list, err)
	}
	c.Replicas[1].Client += "0"
	if list, err := api.Members(t.Context(), nil); err == nil {
		t.Error(list)
	}
}
