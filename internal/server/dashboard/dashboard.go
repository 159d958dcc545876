// Package dashboard serves a page that shows the whole group from any one of its
// replicas. The page loads nothing from elsewhere, and shows no key and no value.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
)

//go:embed page
var page embed.FS

// These bound the cost of the dashboard, however many browsers ask and whatever the other replicas
// answer. The group is queried at most once per cacheTime, for at most queryTimeout, and at most
// maxStatusBytes are read from each replica.
const (
	cacheTime, queryTimeout = 500 * time.Millisecond, 800 * time.Millisecond
	maxStatusBytes          = 64 << 10
)

// Dashboard gathers the statuses of all replicas for the page, since a browser may be able to reach
// only one of them. It does nothing until a browser asks.
type Dashboard struct {
	Config *config.Config
	// Own returns this replica's status, as GET /status?detail would.
	Own func() any
	// Epoch returns the latest confirmed epoch, and Epochs the records of resets.
	Epoch  func() uint64
	Epochs func(context.Context) ([]*pb.Epoch, error)

	mutex    sync.Mutex
	answer   []byte
	gathered time.Time
	// resets caches the records of resets, and known is the epoch in which they were read.
	resets []reset
	known  uint64
}

// member is one replica on the page. Status is nil if the replica did not answer in time.
type member struct {
	Name   string `json:"name"`
	Host   string `json:"host"`
	Status any    `json:"status"`
}

// reset is an epoch's record. It counts the lost ranges of keys instead of naming them, because the
// page shows no key.
type reset struct {
	Epoch         uint64 `json:"epoch"`
	Index         uint64 `json:"index"`
	PreviousEpoch uint64 `json:"previous_epoch"`
	PreviousIndex uint64 `json:"previous_index"`
	Lossy         bool   `json:"lossy"`
	LostFrom      uint64 `json:"lost_from"`
	LostTo        uint64 `json:"lost_to"`
	LostRanges    int    `json:"lost_ranges"`
	LostLeases    bool   `json:"lost_leases"`
	LostProducers bool   `json:"lost_producers"`
	// Restored is the index of the backup, if a restore was completed.
	Restored uint64 `json:"restored,omitempty"`
	RollCall bool   `json:"roll_call,omitempty"`
}

// Register adds the page, and GET /group for its data.
func (d *Dashboard) Register(mux *http.ServeMux) {
	for path, file := range map[string]string{"/{$}": "index.html", "/page.css": "page.css", "/page.js": "page.js"} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
			http.ServeFileFS(w, r, page, "page/"+file)
		})
	}
	mux.HandleFunc("GET /group", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_, _ = w.Write(d.group()) // fails only if the browser has gone
	})
}

func (d *Dashboard) group() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.gathered).Abs() < cacheTime {
		return d.answer
	}
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	all := d.Config.Members()
	members := make([]member, len(all))
	var asking sync.WaitGroup
	for i, replica := range all {
		members[i].Host, _, _ = net.SplitHostPort(replica.HTTP) // it was checked when the seat was made
		if members[i].Name = replica.Seat.String(); int(replica.Seat) == d.Config.Seat {
			members[i].Status = d.Own()
		} else {
			asking.Go(func() { members[i].Status = ask(ctx, replica) })
		}
	}
	d.readResets(ctx)
	asking.Wait()
	// Marshal cannot fail: all of this is plain data, or JSON that has already been parsed.
	d.answer, _ = json.Marshal(map[string]any{"self": d.Config.Name, "region": d.Config.Region, "replicas": members, "resets": d.resets})
	d.gathered = time.Now()
	return d.answer
}

func (d *Dashboard) readResets(ctx context.Context) {
	epoch := d.Epoch()
	if epoch == d.known || epoch <= 1 {
		return
	}
	records, err := d.Epochs(ctx)
	if err != nil {
		return // the next request tries again
	}
	d.known, d.resets = epoch, nil
	for _, r := range records {
		shown := reset{r.Epoch, r.Index, r.PreviousEpoch, r.PreviousIndex, r.Lossy, r.LostFrom, r.LostTo, len(r.LostKeys), r.LostLeases, r.LostProducers, 0, r.RollCall}
		if r.Restore.GetComplete() {
			shown.Restored = r.Restore.Backup.GetIndex()
		}
		d.resets = append(d.resets, shown)
	}
}

// direct connects only to the addresses in the configuration: it uses no proxy, and a bare transport
// follows no redirect.
var direct = &http.Transport{IdleConnTimeout: 10 * time.Second, MaxConnsPerHost: 2, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10}

func ask(ctx context.Context, replica manifest.Member) json.RawMessage {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+replica.HTTP+"/status?detail", nil)
	if err != nil {
		return nil
	}
	response, err := direct.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxStatusBytes)) // a truncated body fails to parse below
	var status struct{ Name string }
	if json.Unmarshal(body, &status) != nil || status.Name != replica.Seat.String() {
		return nil
	}
	return body
}
