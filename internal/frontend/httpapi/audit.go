package httpapi

import (
	"math"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// millis returns zero if there is no such field.
func (f *fields) millis(name string) int64 {
	if !f.has(name) {
		return 0
	}
	at, err := time.Parse(time.RFC3339, string(f.bytes(name, 1, maxNameBytes)))
	if err != nil {
		f.complain(name, "must be a time such as 2027-01-08T03:00:00Z")
	}
	return max(at.UnixMilli(), 1)
}

func audit(c *call) (members, error) {
	var request *pb.Request
	response, err := c.relay(func(f *fields) *pb.Request {
		r := &pb.AuditRequest{SinceMillis: f.millis("since"), UntilMillis: f.millis("until"), Cursor: f.optional("cursor", math.MaxInt64)}
		if r.Key, r.RangeEnd = f.span(0); r.UntilMillis != 0 && r.UntilMillis <= r.SinceMillis {
			f.complain("until", "must be after since")
		}
		request = &pb.Request{Op: &pb.Request_Audit{Audit: r}}
		return request
	})
	// An empty page would look like an answer.
	for epoch := c.header.GetEpoch(); err == nil && len(response.GetAudit().GetRecords()) == 0 && response.GetAudit().GetCursor() != 0; {
		request.GetAudit().Cursor = response.GetAudit().Cursor
		if response, err = c.ask(request); err == nil && c.header.GetEpoch() != epoch {
			err = errNewEpoch
		}
	}
	return func(o object) object {
		page := response.GetAudit()
		incomplete := slices.ContainsFunc(page.GetRecords(), func(r *pb.AuditRecord) bool { return r.Kind.IsGap() })
		return array(o, "records", page.GetRecords(), object.auditRecord).flag("incomplete", incomplete).flag("more", page.GetCursor() != 0).number("cursor", page.GetCursor())
	}, err
}

func (o object) auditRecord(r *pb.AuditRecord) object {
	if o = o.text("kind", r.Kind.Word()); r.Kind < pb.AuditKind_AUDIT_KIND_ROLL_CALL {
		o = o.text("time", pb.AuditTime(r.Label.GetMillis())).bytes("name", r.Label.GetName()).bytes("address", r.Label.GetAddress())
	}
	if o = o.text("earliest", pb.AuditTime(r.Label.Earliest())).text("latest", pb.AuditTime(r.Label.Latest())); r.Epoch != 0 {
		o = stamp{r.Epoch, r.Index}.members(o)
	}
	if len(r.Key) == 0 {
		return o
	}
	return o.bytes("key", r.Key).auditValue("old", r.Old).auditValue("new", r.New).number("lease", r.Lease)
}

func (o object) auditValue(name string, v *pb.AuditValue) object {
	if v == nil {
		return o
	}
	return o.object(name, func(o object) object { return o.bytes("value", v.Head).number("size", v.Size) })
}
