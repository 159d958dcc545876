// Package rights says who a client is and what it may do. [Of] reads both from the client's
// certificate, so they are as safe from corruption, and from a reset, as a replica's own
// credentials are.
package rights

import (
	"bytes"
	"crypto/x509"
	"net/url"
	"slices"
	"strconv"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Identity is a client. The zero Identity may ask only for the group's status.
type Identity struct {
	// Name owns leases and sessions, so they outlive a renewal.
	Name string
	// Generation orders the certificates that have been issued for Name.
	Generation uint64
	// All is every right: to all keys, to everybody's leases, and to maintenance.
	All bool
	// Read and Write are prefixes of keys. The right to write includes the right to
	// read, since comparisons, counters and previous values all tell what is there.
	Read, Write []string
	// For makes it a gateway, which may speak for the names that begin with one of these.
	For []string
}

const scheme = "keelhaul"

// URI is how a certificate carries an identity, among its alternative names. The
// name is the certificate's common name.
func (id *Identity) URI() *url.URL {
	query := url.Values{"generation": {strconv.FormatUint(id.Generation, 10)}, "read": id.Read, "write": id.Write, "for": id.For}
	if id.All {
		query.Set("all", "true")
	}
	return &url.URL{Scheme: scheme, Opaque: "rights", RawQuery: query.Encode()}
}

// Of returns the identity in a certificate that has been verified.
func Of(certificate *x509.Certificate) Identity {
	id := Identity{Name: certificate.Subject.CommonName}
	for _, uri := range certificate.URIs {
		if query := uri.Query(); uri.Scheme == scheme && uri.Opaque == "rights" {
			id.Generation, _ = strconv.ParseUint(query.Get("generation"), 10, 64) // 0 is older than any
			id.All, id.Read, id.Write, id.For = query.Get("all") == "true", query["read"], query["write"], query["for"]
		}
	}
	return id
}

// Allows judges a whole request by what it could touch, whichever branches would
// run, so a refusal tells nothing of the state. Whose a lease or a session is,
// only the state machine knows. A kind of request that is not named here needs All.
func (id *Identity) Allows(r *pb.Request) bool {
	if id.All {
		return true
	}
	switch op := r.Op.(type) {
	case *pb.Request_Status:
		return true
	case *pb.Request_Range:
		return id.MayRead(op.Range.GetKey(), op.Range.GetRangeEnd())
	case *pb.Request_History:
		return id.MayRead(op.History.GetKey(), op.History.GetRangeEnd())
	case *pb.Request_Audit:
		return id.MayRead(op.Audit.GetKey(), op.Audit.GetRangeEnd())
	case *pb.Request_Backup, *pb.Request_Mirror:
		return id.MayRead(nil, []byte{0})
	case *pb.Request_Put:
		return id.mayWrite(op.Put.GetKey(), nil)
	case *pb.Request_Add:
		return id.mayWrite(op.Add.GetKey(), nil)
	case *pb.Request_DeleteRange:
		return id.mayWrite(op.DeleteRange.GetKey(), op.DeleteRange.GetRangeEnd())
	case *pb.Request_Txn:
		return id.allowsTxn(op.Txn)
	case *pb.Request_Acquire:
		return id.allowsAcquire(op.Acquire)
	case *pb.Request_Release:
		return id.mayWrite(op.Release.GetKey(), nil)
	case *pb.Request_Leader:
		return id.mayReadQueue(op.Leader.GetName())
	case *pb.Request_LeaseGrant:
		// A client that chose the ID could take that of a lapsed lease, whose old holder
		// would then go on renewing it and never learn that its locks were lost.
		return len(id.Write) > 0 && op.LeaseGrant.GetId() == 0
	case *pb.Request_ProducerRetire:
		return len(id.Write) > 0
	case *pb.Request_LeaseRenew, *pb.Request_LeaseRevoke, *pb.Request_LeaseTimeToLive, *pb.Request_LeaseList,
		*pb.Request_SessionOpen, *pb.Request_SessionClose, *pb.Request_Epochs, *pb.Request_ProducerList:
		return len(id.Read)+len(id.Write) > 0
	}
	return false
}

func (id *Identity) allowsAcquire(r *pb.AcquireRequest) bool {
	hidden := func(read *pb.RangeRequest) bool { return !id.MayRead(read.GetKey(), read.GetRangeEnd()) }
	mayUse := id.mayWrite(r.Stem(), nil) || r.GetStep() == pb.AcquireStep_ACQUIRE_STEP_LOOK && id.MayRead(r.Stem(), nil)
	return mayUse && (r.MayBePlain() || id.mayReadQueue(r.GetName())) && !slices.ContainsFunc(r.Reads(), hidden)
}

func (id *Identity) mayReadQueue(name []byte) bool {
	queue := pb.QueueFront(name)
	return id.MayRead(queue.Key, queue.RangeEnd)
}

func (id *Identity) allowsTxn(txn *pb.TxnRequest) bool {
	hidden := func(c *pb.Compare) bool { return !id.MayRead(c.GetKey(), c.GetRangeEnd()) }
	forbidden := func(op *pb.Op) bool { return !id.allowsOp(op) }
	return !slices.ContainsFunc(txn.GetCompare(), hidden) &&
		!slices.ContainsFunc(txn.GetSuccess(), forbidden) && !slices.ContainsFunc(txn.GetFailure(), forbidden)
}

func (id *Identity) allowsOp(op *pb.Op) bool {
	switch op := op.GetOp().(type) {
	case *pb.Op_Range:
		return id.MayRead(op.Range.GetKey(), op.Range.GetRangeEnd())
	case *pb.Op_Put:
		return id.mayWrite(op.Put.GetKey(), nil)
	case *pb.Op_Add:
		return id.mayWrite(op.Add.GetKey(), nil)
	case *pb.Op_DeleteRange:
		return id.mayWrite(op.DeleteRange.GetKey(), op.DeleteRange.GetRangeEnd())
	case *pb.Op_Txn:
		return id.allowsTxn(op.Txn)
	}
	return false
}

// MayRead takes a key and a range end, as in a request. A range must lie within
// one prefix.
func (id *Identity) MayRead(key, end []byte) bool {
	return id.mayWrite(key, end) || covers(id.Read, key, end)
}

func (id *Identity) mayWrite(key, end []byte) bool { return id.All || covers(id.Write, key, end) }

func covers(prefixes []string, key, end []byte) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool {
		if !bytes.HasPrefix(key, []byte(prefix)) {
			return false
		}
		if len(end) == 0 {
			return true
		}
		limit := after(prefix)
		return limit == nil || string(end) != "\x00" && bytes.Compare(end, limit) <= 0
	})
}

// after returns the least key above all that have a prefix, or nil if there is none.
func after(prefix string) []byte {
	if end := pb.PrefixEnd(prefix); end != "" {
		return []byte(end)
	}
	return nil
}

// Censors reports whether the response to an allowed request can name keys that
// the request did not.
func (id *Identity) Censors(r *pb.Request) bool {
	return !id.All && (r.GetEpochs() != nil || r.GetLeaseTimeToLive().GetKeys())
}

// Censor takes from such a response the keys that the identity may not read.
// Its lease may carry keys from an earlier certificate with other rights, and the
// bounds of what a reset lost are anybody's keys.
func (id *Identity) Censor(r *pb.Response) {
	id.censorHistory(r)
	if lease := r.GetLeaseTimeToLive(); lease != nil {
		lease.Keys = slices.DeleteFunc(lease.Keys, func(key []byte) bool { return !id.MayRead(key, nil) })
	}
	for _, epoch := range r.GetEpochs().GetEpochs() {
		var own []*pb.KeyRange
		for _, prefix := range slices.Concat(id.Read, id.Write) {
			for _, lost := range epoch.LostKeys {
				start, end := []byte(max(prefix, string(lost.Start))), after(prefix)
				if end == nil || len(lost.End) > 0 && bytes.Compare(lost.End, end) < 0 {
					end = lost.End
				}
				if len(end) == 0 || bytes.Compare(start, end) < 0 {
					own = append(own, &pb.KeyRange{Start: start, End: end})
				}
			}
		}
		epoch.LostKeys = own
	}
}
