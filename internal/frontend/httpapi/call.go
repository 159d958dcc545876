package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"net/http"
	"reflect"
	"strconv"
	"strings"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

const (
	digestHeader, sealHeader, groupHeader = "Content-Digest", "Keelhaul-Seal", "Keelhaul-Group"
	// A client believes the first name of a group for good, so one that has none is also sent its digest.
	groupDigestHeader = "Keelhaul-Group-Digest"
	// knownHeader guards nothing, so it does not bear the name for which an earlier replica would refuse it.
	knownHeader = "Members-Known"
	// Nor does lifeHeader. It asks for interim replies while the call crosses a gateway's link.
	lifeHeader = "Show-Life"

	// maxBodyBytes allows for the largest write in base64, or as text in which every character is escaped by a backslash.
	maxBodyBytes = 4 << 20
	// firstBufferBytes is the most that a body is given before it has arrived, and been charged for.
	firstBufferBytes = 16 << 10
	// tieBytes is how much of a request's digest its reply repeats.
	tieBytes = 8
)

// A call is one request and its reply.
type call struct {
	*Service
	ctx        context.Context
	tab        *jsoncall.Tab
	writer     http.ResponseWriter
	connection *access.Address
	group      witness

	// body had the checksum arrived when it came from the socket, and in has its fields.
	body    []byte
	arrived uint32
	in      *fields
	// The client may have sent these.
	digest, shown []byte
	seen          stamp
	// known is the checksum of the members that the client has, if it follows them.
	known   uint32
	follows bool

	// showsLife is set while the client takes interim replies.
	showsLife bool
	// succession is that of the site when the call began.
	succession uint32
	// header is that of the latest response.
	header *pb.Header
	size   int
}

// A witness is the backend as one call uses it. It notes what the call's requests have in common.
type witness struct {
	backend.Backend
	// address is nil if no overload may refuse the call.
	address *access.Address
	wrote   bool
	// seal came with the latest reply.
	seal []byte
}

func (w *witness) Submit(request backend.Request, done func(backend.Reply, error)) {
	if w.wrote = w.wrote || !request.ReadOnly; w.address != nil {
		request.Arrived = w.address.Begin()
	}
	w.Backend.Submit(request, func(reply backend.Reply, err error) {
		w.seal = reply.Seal
		done(reply, err)
	})
}

// errStreamed is what a method returns that has replied by itself.
var errStreamed = errors.New("the reply was a stream")

func (s *Service) serve(w http.ResponseWriter, r *http.Request) {
	c := &call{Service: s, ctx: r.Context(), tab: jsoncall.TabOf(r.Context()), writer: w, group: witness{Backend: s.backend}}
	c.connection = r.Context().Value(http.LocalAddrContextKey).(*access.Address)
	c.succession = s.native.Succession()
	result, err := c.run(r)
	if err == errStreamed {
		return
	}
	if stale := c.vouch(); stale != nil {
		err = stale
	}
	if err == nil {
		c.reply(http.StatusOK, c.withNewMembers(result))
		return
	}
	c.reply(c.tell(err, c.group.wrote))
}

func (c *call) run(r *http.Request) (members, error) {
	serve, urgency := methodOf(strings.TrimPrefix(r.URL.Path, Path))
	switch err := c.readHeaders(r.Header); {
	case err != nil:
		return nil, err
	case serve == nil:
		return nil, errNoSuchCall
	case r.Method != http.MethodPost:
		c.writer.Header().Set("Allow", http.MethodPost)
		return nil, errNotPost
	case r.ContentLength > maxBodyBytes:
		return nil, errLongBody
	}
	if urgency != ending {
		c.group.address = access.AddressOf(c.ctx)
		if err := c.group.address.Precheck(c.backend, urgency == renewing); err != nil {
			return nil, err
		}
	}
	if err := c.readBody(r); err != nil {
		return nil, err
	}
	if err := misplaced(r); err != nil {
		return nil, err
	}
	c.in = fieldsOf(c.body)
	c.seen = c.in.stamp("seen")
	return serve(c)
}

func (c *call) readHeaders(h http.Header) error {
	group := c.native.Group()
	c.writer.Header()[groupHeader] = []string{group}
	if digests := h[digestHeader]; digests != nil {
		_, text, _ := strings.Cut(strings.Join(digests, ","), "sha-256=:")
		text, _, _ = strings.Cut(text, ":")
		digest, err := base64.StdEncoding.DecodeString(text)
		if err != nil || len(digest) != sha256.Size {
			return invalid(digestHeader, "must have sha-256=:BASE64:")
		}
		c.digest = digest
	}
	if wanted := h.Get(groupHeader); wanted == "" {
		c.writer.Header()[groupDigestHeader] = digestField([]byte(group))
		if c.backend.Ready() == nil {
			c.writer.Header().Set("Keelhaul-Members", c.native.Addresses())
		}
	} else if wanted != group {
		return errOtherGroup
	}
	if wanted := h.Get(groupDigestHeader); wanted != "" && wanted != digestField([]byte(group))[0] {
		return errOtherGroup
	}
	_, distant := c.backend.(backend.Distant)
	c.showsLife = distant && h.Get(lifeHeader) != ""
	if text := h.Get(knownHeader); text != "" {
		known, _ := strconv.ParseUint(text, 16, 32) // Any wrong one brings the client the list.
		c.known, c.follows = uint32(known), true
	}
	// A damaged seal proves nothing, and only an answer brings the client a sound one.
	if seal, err := base64.StdEncoding.DecodeString(h.Get(sealHeader)); err == nil {
		c.shown = seal
	}
	return nil
}

// withNewMembers adds the group's voters to an answer or a line, unless the client has them.
func (c *call) withNewMembers(rest members) members {
	if !c.follows {
		return rest
	}
	list := c.native.Voters(c.known)
	if list == "" {
		return rest
	}
	c.known = crc32.ChecksumIEEE([]byte(list))
	return func(o object) object { return rest(o).text("members", list) }
}

func digestField(text []byte) []string {
	digest := sha256.Sum256(text)
	return []string{"sha-256=:" + base64.StdEncoding.EncodeToString(digest[:]) + ":"}
}

func (c *call) readBody(r *http.Request) error {
	body, sum := bytes.NewBuffer(make([]byte, 0, min(r.ContentLength, firstBufferBytes)+bytes.MinRead)), crc32.NewIEEE()
	_, err := body.ReadFrom(io.TeeReader(http.MaxBytesReader(c.writer, r.Body, maxBodyBytes), sum))
	if _, long := err.(*http.MaxBytesError); long {
		return errLongBody
	} else if err != nil {
		return invalid("", "the body could not be read: "+err.Error())
	}
	if c.body, c.arrived = body.Bytes(), sum.Sum32(); c.digest != nil && sha256.Sum256(c.body) != [sha256.Size]byte(c.digest) {
		return errWrongDigest
	}
	return nil
}

// accept must follow the last use of a field, and come before anything is done.
func (c *call) accept() error {
	if crc32.ChecksumIEEE(c.body) != c.arrived || !vetted.AlphabetIntact() {
		return backend.ErrDamaged
	}
	return c.in.objection()
}

// accepted is accept for a call that goes on using what it has translated. That stays in its custody.
func accepted[T any](c *call, translate func(*fields) T) (*T, error) {
	first, second := translate(c.in), translate(fieldsOf(c.body))
	c.tab.Keep(access.Request, func() bool { return reflect.DeepEqual(first, second) })
	return &first, c.accept()
}

// relay serves a call that is one request. It is split and translated twice: see [access.Custody].
func (c *call) relay(translate func(*fields) *pb.Request) (*pb.Response, error) {
	x := new(access.Exchange)
	invalid := x.Prepare(translate(c.in))
	if invalid == nil && !x.Wraps(translate(fieldsOf(c.body))) {
		return nil, backend.ErrDamaged
	}
	if err := cmp.Or(c.accept(), invalid); err != nil {
		return nil, err
	}
	return c.exchange(x)
}

// ask makes a further request for a call that has been accepted.
func (c *call) ask(request *pb.Request) (*pb.Response, error) {
	x := new(access.Exchange)
	if err := x.Prepare(request); err != nil {
		return nil, err
	}
	return c.exchange(x)
}

func (c *call) exchange(x *access.Exchange) (*pb.Response, error) {
	if c.showsLife {
		x.Meanwhile = func() {
			if access.From(c.ctx).Crossing() {
				c.writer.WriteHeader(http.StatusContinue)
			}
		}
	}
	if err := x.Run(c.ctx, &c.group); err != nil {
		return nil, err
	}
	x.HandOver(c.ctx)
	response, err := x.Result()
	x.Entrust(c.ctx, response)
	c.header, c.size = response.GetHeader(), x.Size()
	return response, err
}

// askNothing learns where the group stands, as every client may.
func (c *call) askNothing() error {
	_, err := c.ask(epochsAfter(math.MaxUint64))
	return err
}

// vouch withholds the latest response if it does not follow from all that the client has seen.
func (c *call) vouch() (err error) {
	if c.header == nil {
		return nil
	}
	behind := stampOf(c.header).before(c.seen)
	if len(c.shown) > 0 && (behind || !c.connection.Testified) {
		err = c.native.Judge(c.ctx, [][]byte{c.shown}, int64(c.seen.index), c.group.seal)
		c.connection.Testified = err == nil
	}
	if behind {
		err = errors.New("the group is not as far as this client has seen it")
	}
	if err == nil {
		c.writer.Header()[sealHeader] = []string{base64.StdEncoding.EncodeToString(c.group.seal)}
		return nil
	}
	if c.header = nil; c.group.wrote {
		return err
	}
	return &failure{status: http.StatusServiceUnavailable, code: "behind", message: err.Error()}
}

func (c *call) reply(status int, result members) {
	text := c.tab.Encode(c.size, func(text []byte) []byte {
		o := object(append(text, '{'))
		if c.header != nil {
			o = c.stamped(o, stampOf(c.header))
		}
		if o = result(o); c.digest != nil {
			o = o.text("request", hex.EncodeToString(c.digest[:tieBytes]))
		}
		return append(o, "}\n"...)
	})
	digest := digestField(text)
	c.verify()
	h := c.writer.Header()
	h["Content-Type"] = []string{"application/json"}
	h["Content-Length"] = []string{strconv.Itoa(len(text))}
	h[digestHeader], h["Date"] = digest, nil
	c.writer.WriteHeader(status)
	c.forget()
	_ = c.tab.Send(c.writer, text) // The client has gone.
}

// stamped adds a stamp and, for any site but a group's first, the succession. A gateway may have moved meanwhile.
func (c *call) stamped(o object, s stamp) object {
	if o = s.members(o); c.succession > 0 && s.epoch != 0 {
		o = o.unsigned("succession", uint64(min(c.succession, c.native.Succession())))
	}
	return o
}

// verify ends the connection if what a text was made from has been damaged. It must follow the
// text's own checksum, so that no damage gets a fresh one.
func (c *call) verify() {
	if !c.tab.Intact() {
		panic(http.ErrAbortHandler)
	}
}

// forget drops the request and the latest response, and the charge for them.
func (c *call) forget() {
	c.body, c.in, c.header = nil, nil, nil
	c.tab.Keep(access.Request, nil)
	c.tab.Keep(access.Response, nil)
	c.tab.Repay()
}
