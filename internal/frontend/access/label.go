package access

import (
	"errors"
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

var errNoTime = backend.Refuse(backend.ErrStarting, errors.New("starting: it has not yet learnt the group's time"))

// send submits a request that the caller may make. If that would change an audited key, the
// group refuses it, and it is submitted again with a label: see kvapi/label.go.
func (c *Caller) send(to backend.Backend, request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly || request.Renewal {
		to.Submit(request, done)
		return
	}
	wrapped, owner, client, sender := request.Wrapped, request.Owner, request.Client, request.Sender
	to.Submit(request, func(reply backend.Reply, err error) {
		if !kvapi.WantsLabel(reply.Wrapped, wrapped) {
			done(reply, err)
		} else if labelled, err := c.labelled(wrapped, reply.Wrapped, client, owner); err != nil {
			done(backend.Reply{}, err)
		} else {
			to.Submit(backend.Request{Wrapped: labelled, Owner: owner, Client: client, Sender: sender}, done)
		}
	})
}

func (c *Caller) labelled(wrapped, refusal []byte, client *backend.Client, owner kvapi.Owner) ([]byte, error) {
	label := &pb.AuditLabel{Millis: time.Now().UnixMilli()}
	if c.controller != nil && c.controller.config.Label != nil {
		if label = c.controller.config.Label(); label == nil {
			return nil, errNoTime
		}
	}
	refused, _ := pb.UnwrapResponse(refusal, wrapped)
	label.Index = refused.GetHeader().GetIndex()
	if client != nil && client.Source.IsValid() {
		label.Address = []byte(strings.TrimSuffix(client.Source.String(), "/32"))
	}
	if owner != 0 {
		label.Name = []byte(client.Name)
	}
	if wrapped = kvapi.WithLabel(wrapped, label); owner != 0 && !owner.SameName(kvapi.OwnerOf(string(label.Name))) {
		return nil, errCorrupt
	}
	return wrapped, nil
}
