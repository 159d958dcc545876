// Package dashboard serves a page that shows the whole group from any one of its
// replicas. The page loads nothing from elsewhere, and shows no key and no value.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
)

//go:embed page
var page embed.FS

// However many browsers ask, and whatever the others answer, the group is asked
// once in fresh, for at most patience, and for at most largestStatus from each.
const (
	fresh, patience = 500 * time.Millisecond, 800 * time.Millisecond
	largestStatus   = 64 << 10
)

// Dashboard gathers the group's statuses for the page, since a browser may be able
// to reach only one replica. It does nothing while nobody looks.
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
	// resets are as they were read in the epoch known.
	resets []reset
	known  uint64
}

// member is a replica, with no status if it gave none in time.
type member struct {
	Name   string `json:"name"`
	Status any    `json:"status"`
}

// reset is an epoch's record with its ranges of keys counted, not named.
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
	// Restored is the index of the backup, if a restore was completed.
	Restored uint64 `json:"restored,omitempty"`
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
		_, _ = w.Write(d.group()) // the browser has gone
	})
}

func (d *Dashboard) group() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.gathered).Abs() < fresh {
		return d.answer
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	members := make([]member, len(d.Config.Replicas))
	var asking sync.WaitGroup
	for seat, replica := range d.Config.Replicas {
		if members[seat].Name = replica.Name; seat == d.Config.Seat {
			members[seat].Status = d.Own()
		} else {
			asking.Go(func() { members[seat].Status = ask(ctx, d.Config.Current(seat)) })
		}
	}
	d.readResets(ctx)
	asking.Wait()
	// All of it is plain data, or JSON that has been parsed once.
	d.answer, _ = json.Marshal(map[string]any{"self": d.Config.Name, "replicas": members, "resets": d.resets})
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
		return // the next look tries again
	}
	d.known, d.resets = epoch, nil
	for _, r := range records {
		shown := reset{r.Epoch, r.Index, r.PreviousEpoch, r.PreviousIndex, r.Lossy, r.LostFrom, r.LostTo, len(r.LostKeys), r.LostLeases, 0}
		if r.Restore.GetComplete() {
			shown.Restored = r.Restore.Backup.GetIndex()
		} else if r.Restore != nil {
			shown.PreviousEpoch, shown.PreviousIndex = 0, 0
		}
		d.resets = append(d.resets, shown)
	}
}

// direct goes only where the configuration says: it takes no proxy, and a
// transport follows no redirect.
var direct = &http.Transport{IdleConnTimeout: 10 * time.Second, MaxConnsPerHost: 2, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10}

func ask(ctx context.Context, replica config.Replica) json.RawMessage {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+replica.HTTP+"/status?detail", nil)
	if err != nil {
		return nil
	}
	response, err := direct.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, largestStatus)) // a part will not parse
	var status struct{ Name string }
	if json.Unmarshal(body, &status) != nil || status.Name != replica.Name {
		return nil
	}
	return body
}
