package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/version"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/room"
	"github.com/keelhaul/keelhaul/internal/server/volumes"
	"github.com/keelhaul/keelhaul/internal/server/worker"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// stateWarming is shown in place of serving while the replica has yet to read some of its state from disk.
const stateWarming consensus.State = "warming"

// Status is a replica's own view, as GET /status gives it.
type Status struct {
	Name          string `json:"name"`
	State         string `json:"state"`
	Leader        string `json:"leader"`
	Epoch         uint64 `json:"epoch"`
	Index         uint64 `json:"index"`
	Position      uint64 `json:"position"`
	Digest        string `json:"digest"`
	LeaderChanges uint64 `json:"leader_changes"`
	Resets        uint64 `json:"resets"`
	RepairBytes   uint64 `json:"repair_bytes"`
	// Group is the group's id as backups have it: the first half of that in the configuration.
	Group string `json:"group"`
	// Succession is how many sites have had that id before. Reserve says that this one awaits its restore.
	Succession uint8 `json:"succession,omitempty"`
	Reserve    bool  `json:"reserve,omitempty"`
	// Region is the name that people know the group by.
	Region string `json:"region,omitempty"`
	// Voters names the seats that the group counts.
	Voters []string `json:"voters"`
	// Manifest is the signed list of a retired replica's members, which is empty if they are the founders.
	Manifest *string `json:"manifest,omitempty"`
	// Addresses has the HTTP address of each member.
	Addresses []string `json:"addresses,omitempty"`
	// RollCall says that a roll call opened the epoch. LastResetEpoch is the latest that none opened, or 1.
	// Both are absent until the replica has read the group's records.
	RollCall       bool   `json:"roll_call,omitempty"`
	LastResetEpoch uint64 `json:"last_reset_epoch,omitempty"`
	// LostRevisions counts the requests that named a revision which only a lost write can have had.
	LostRevisions uint64 `json:"lost_revisions,omitempty"`
	// LeasesStandStill says that no time counts against leases, because many holders are out of touch.
	LeasesStandStill bool `json:"leases_stand_still,omitempty"`
	// Version is that of the program, as "keelhaul version" prints it.
	Version string `json:"version"`
	// DiskFormat and WireFormat are those that it writes and speaks.
	DiskFormat int `json:"disk_format"`
	WireFormat int `json:"wire_format"`
	// Fingerprint stands for how it applies an entry. Replicas connect only if they agree on that too.
	Fingerprint string `json:"fingerprint"`
	// DiskFreeBytes is the space available on the file system of the data directory.
	DiskFreeBytes uint64 `json:"disk_free_bytes"`
	// DiskTrouble is "full" or "failing" while the disk gives errors, which it may do while the replica serves.
	DiskTrouble string `json:"disk_trouble,omitempty"`
	// Absent names the replicas that this replica does not hear from. In the state of doubt, these
	// are the replicas that it waits for.
	Absent []string `json:"absent,omitempty"`
	// Reason says why a request would not be served.
	Reason string `json:"reason,omitempty"`
	// DamagedFiles names the configuration and the key files that are damaged or wrong. The log says how.
	DamagedFiles []string `json:"damaged_files,omitempty"`
	// Superseded names the histories that this replica has set aside for "keelhaul export".
	Superseded []string `json:"superseded,omitempty"`
	// Gateways has the name of each that uses this replica or, in plain text, its host.
	Gateways []string `json:"gateways,omitempty"`
	*Detail
}

func (s *server) superseded() (names []string) {
	all, _ := replica.Histories(disk.OS(filepath.Join(s.config.DataDir, SupersededDirectory))) // the log writer reports a failing disk
	for _, h := range all {
		names = append(names, h.Name)
	}
	return names
}

// diskFreeBytes returns the space that is left at path, or zero if the disk does not say.
func diskFreeBytes(path string) uint64 {
	report, _ := room.At(path, "")
	return report.FreeBytes
}

func (s *server) reportRoom(w http.ResponseWriter, _ *http.Request) {
	boot, unknown := bootID()
	report, err := room.At(s.config.DataDir, boot)
	if err = errors.Join(unknown, err); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	report.Site, report.Name = s.config.SiteID(), s.config.Name
	report.OwnBytes = room.Taken(filepath.Join(s.config.DataDir, LogDirectory), filepath.Join(s.config.DataDir, CheckpointDirectory))
	_ = json.NewEncoder(w).Encode(report) // fails only if the client has gone
}

// diskError is the last error of the disk.
type diskError struct {
	at   time.Time
	full bool
}

// noteDiskError keeps an error for diskTrouble, if it is the disk's.
func (s *server) noteDiskError(err error) {
	if full := errors.Is(err, disk.ErrFull); full || errors.As(err, new(*fs.PathError)) {
		s.diskError.Store(&diskError{time.Now(), full})
	}
}

// diskTrouble goes by the last few seconds, since whatever failed is tried again at least every second.
func (s *server) diskTrouble() string {
	switch last := s.diskError.Load(); {
	case last == nil || time.Since(last.at).Abs() > 5*time.Second:
		return ""
	case last.full:
		return "full"
	}
	return "failing"
}

// cannotWrite reports whether this replica's disk refuses its writes, so that it gives no votes.
func (s *server) cannotWrite(stalled protocol.Seats) bool {
	return stalled.Has(protocol.Seat(s.config.Seat)) && s.diskTrouble() != ""
}

func (s *server) status(detailed bool) Status {
	overslept := s.overslept(time.Now())
	view, m := s.View(), s.metrics
	// A replica that says it is serving must show a root that a majority has signed. The applied
	// root might still be outvoted, and the confirmed root might have been corrupted since the node
	// last checked it, so verify the seal again here.
	state, shown := view.State, view.Applied
	if state == consensus.StateServing {
		seal := protocol.Seal{AppliedState: view.Confirmed, Signatures: view.ConfirmedBy}
		if shown = seal.AppliedState; !s.config.Signer().Seals(&seal) || overslept || s.cannotWrite(view.Stalled) {
			state = consensus.StateCatchingUp
		} else if view.Cold {
			state = stateWarming
		}
	}
	status := Status{
		Name: s.config.Name, State: string(state), Absent: view.Absent.Names(), Superseded: s.superseded(), Gateways: s.gateways(),
		Epoch: shown.Epoch, Index: shown.Index, Position: shown.Position, Digest: shown.Root.String(),
		LeaderChanges: m.leaderChanges.Load(), Resets: m.resets.Load(), RepairBytes: m.repairBytes.Load(), LostRevisions: m.lostRevisions.Load(),
		Group: s.config.GroupName(), Region: s.config.Region, Version: version.String(), DiskFreeBytes: diskFreeBytes(s.config.DataDir), DiskTrouble: s.diskTrouble(),
	}
	status.DiskFormat, status.WireFormat, status.Fingerprint = format.Disk, format.Wire, format.Fingerprint
	status.Succession, status.Reserve = s.config.Succession, s.unfilled() && view.State == consensus.StateServing
	status.LeasesStandStill = m.state.leasesStandStill.Load()
	status.Voters = s.config.Manifest().Membership().Seats().Names()
	for _, member := range s.config.Members() {
		status.Addresses = append(status.Addresses, member.HTTP)
	}
	if known := s.kinds(shown.Epoch, shown.Index); known != nil {
		status.RollCall, status.LastResetEpoch = known.rollCall, known.lastReset
	}
	if view.Leader != (protocol.Ballot{}) {
		status.Leader = view.Leader.Seat.String()
	}
	if err := s.ready(); err != nil {
		status.Reason = err.Error()
	}
	for _, damage := range *s.damaged.Load() {
		status.DamagedFiles = append(status.DamagedFiles, filepath.Base(damage.Path))
	}
	if detailed {
		status.Detail = s.detail()
	}
	return status
}

// ready returns why the replica is not ready for clients, or nil. It is stricter than the batcher's
// check, because the batcher must keep accepting the requests of a restore, and a long entry must end no stream.
func (s *server) ready() error {
	if err := s.claim.err(); errors.Is(err, disk.ErrNowhere) || errors.Is(err, volumes.ErrMissing) && !s.onHiddenFiles {
		return fmt.Errorf("it waits for its volume: %w", err)
	}
	err := s.batcher.Ready()
	if err == nil && s.View().Restoring {
		return errors.New("a restore is under way")
	}
	if err == nil && s.unfilled() {
		return s.whyUnfilled()
	}
	if err == nil && s.heldUp.Load() {
		return errors.New("busy: requests are waiting behind a long entry or read")
	}
	if err == nil && s.batcher.Starved() {
		return errors.New("busy: it lags behind its group, and is slow to pass requests on")
	}
	if err == nil && s.awaitsSave.Load() {
		return errors.New("busy: writes are waiting for a majority to save a checkpoint")
	}
	return err
}

// unfilled reports whether this is a reserve's replica whose own state shows no restore.
func (s *server) unfilled() bool { return s.config.Succession > 0 && !s.metrics.state.filled.Load() }

func (s *server) whyUnfilled() error {
	if state := s.View().State; state != consensus.StateServing {
		return fmt.Errorf("%s: it does not know whether a restore has filled this reserve", state)
	}
	return errors.New("it is a reserve, and serves nobody until a restore has filled it")
}

// weary reports whether a gateway should look for another replica, though this one may serve.
func (s *server) weary() bool {
	return s.View().State != consensus.StateServing || s.batcher.Lagging() || s.ready() != nil
}

// gateways names those that use this replica.
func (s *server) gateways() (names []string) {
	if dock := s.dock.Load(); dock != nil {
		names = dock.Gateways()
	}
	slices.Sort(names)
	return names
}

// Detail is what GET /status?detail adds, for the dashboard.
type Detail struct {
	// Time is the replica's clock, to which the times of its events are relative.
	Time        time.Time `json:"time"`
	StateBytes  uint64    `json:"state_bytes"`
	Keys        int64     `json:"keys"`
	Leases      int64     `json:"leases"`
	Connections int       `json:"connections"`
	// Fetched is the part of RepairBytes that has arrived since the replica last served.
	Fetched uint64 `json:"fetched"`
	// Answered, Unanswered and Waits count from the start of the process. Waits is a cumulative
	// histogram: each pair is a number of seconds, and how many batches took at most that long.
	Answered   float64      `json:"answered"`
	Unanswered float64      `json:"unanswered"`
	Waits      [][2]float64 `json:"waits"`
	Events     []Event      `json:"events"`
	// Refusals counts likewise, by reason. It lacks those that have not come up.
	Refusals map[string]uint64 `json:"refusals"`
}

func (s *server) detail() *Detail {
	m := &s.batcher.Metrics
	events, fetched := s.events.recent()
	detail := &Detail{
		Time: time.Now(), StateBytes: s.View().Size, Fetched: s.metrics.repairBytes.Load() - fetched,
		Keys: s.metrics.state.keys.Load(), Leases: s.metrics.state.leases.Load(), Connections: int(s.access.Held().Connections),
		Answered: worker.CountOf(m.Answered), Unanswered: worker.CountOf(m.Refused) + worker.CountOf(m.Failed), Events: events,
	}
	detail.Refusals = s.access.Refusals()
	for _, bucket := range worker.ReadMetric(m.Waits).GetHistogram().GetBucket() {
		detail.Waits = append(detail.Waits, [2]float64{bucket.GetUpperBound(), float64(bucket.GetCumulativeCount())})
	}
	return detail
}
