package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/server/room"
)

// Only a new epoch drops what a restore has staged, and a full disk cannot take one. So the room is checked beforehand.

// roomFor is what a replica may write for a restore before it frees anything: the log, the staged keys, and those put in place.
func roomFor(summary *pb.Summary) uint64 { return 3*uint64(max(summary.DataBytes, 0)) + roomToSpare }

const roomToSpare = 48 << 20

const ignoreRoomUsage = "go ahead even if the replicas' disks seem too small; a group whose disks fill serves nothing until they have room"

// requireRoom returns an error if some disks of the site are too small, unless those of a majority are known not to be.
func (r *run) requireRoom(summary *pb.Summary, allowed consent) error {
	response, err := r.state()
	if err != nil || allowed.ignoreRoom {
		return err
	}
	var members []*pb.Member
	var id uint64
	targets := map[target]bool{}
	for _, one := range r.site {
		targets[one.target], members, id = true, one.Members, one.SiteId
		for _, fellow := range one.fellows {
			targets[fellow] = true
		}
	}
	state, need := response.GetStatus(), need{each: roomFor(summary)}
	if state.GetKeys()+state.GetLeases() > 0 {
		need.kept = 3 * uint64(state.DataBytes+state.HistoryBytes)
		if summary.Group == r.Group() {
			need.planned = uint64(max(state.DataBytes, summary.DataBytes))*11/4 + 512<<20
		}
	}
	reports := r.surveyRoom(slices.Collect(maps.Keys(targets)), id, len(members))
	switch enough, short := judgeRoom(members, reports, need); {
	case short != nil && !enough && state.GetReserve() && !allowed.drill: // It has nothing to lose, and the need is an estimate.
		r.warn("The takeover may fail for want of room:\n%v", short)
	case short != nil && !enough:
		return fmt.Errorf("it does not fit the disks, and the group would serve nothing once they were full:\n%w\nNothing was changed. Make room there, or add --ignore-room", short)
	case short != nil:
		r.warn("A majority has room for this, but these may stop until you make some:\n%v", short)
	case !enough:
		r.warn("Too few replicas say how much room their disks have. Each needs %s free.", size(int64(roomFor(summary))))
	}
	return r.ctx.Err()
}

// A need is that of one replica.
type need struct {
	// A replica uses its own files again, as after a drill, but for so many bytes as are kept for its present state.
	each, kept uint64
	// planned, unless it is zero, is a size of disk that will do in any case: the manual's, less what a file system takes.
	// That is for a group's own backup, whose unchanged keys are not staged.
	planned uint64
}

// judgeRoom reports whether a majority of the voters has room, and names the members that lack it.
func judgeRoom(members []*pb.Member, reports map[string]room.Report, n need) (enough bool, short error) {
	sharers, own, reusable := map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	for _, report := range reports {
		sharers[report.Disk]++
		reusable[report.Disk] += max(report.OwnBytes, n.kept) - n.kept
		own[report.Disk] += report.OwnBytes
	}
	voters, roomy := 0, 0
	for _, member := range members {
		report, known := reports[member.Name]
		usable, needed := report.FreeBytes+reusable[report.Disk], n.each*sharers[report.Disk]
		asPlanned := n.planned > 0 && report.FreeBytes+own[report.Disk] >= n.planned*sharers[report.Disk]
		if known && usable < needed && !asPlanned {
			whose := "it needs"
			if needed > n.each {
				whose = fmt.Sprintf("the %d replicas on that disk need", sharers[report.Disk])
			}
			short = errors.Join(short, fmt.Errorf("  %s has room for %s, and %s %s", member.Name, size(int64(usable)), whose, size(int64(needed))))
		} else if known && !member.Standby {
			roomy++
		}
		if !member.Standby {
			voters++
		}
	}
	return 2*roomy > voters, short
}

// surveyRoom returns the reports of a site's replicas, by name. Once a majority has answered, the others get little longer.
func (r *run) surveyRoom(targets []target, site uint64, members int) map[string]room.Report {
	ctx, cancel := context.WithTimeout(r.ctx, min(r.timeout, strangersWait))
	defer cancel()
	reports := map[string]room.Report{}
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for _, to := range targets {
		asking.Go(func() {
			report, err := r.askRoom(ctx, to)
			if err != nil || report.Site != site {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if reports[report.Name] = report; 2*len(reports) > members {
				time.AfterFunc(membersWait, cancel)
			}
		})
	}
	asking.Wait()
	return reports
}

func (r *run) askRoom(ctx context.Context, to target) (report room.Report, _ error) {
	scheme := "http://"
	if r.isSecure() {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+to.address+room.Path, nil)
	if err != nil {
		return report, err
	}
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return to.dial(ctx, address) }
	response, err := (&http.Transport{TLSClientConfig: r.config.TLS, DisableKeepAlives: true, DialContext: dial}).RoundTrip(request)
	if err != nil {
		return report, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return report, errors.New(response.Status)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, 4<<10)).Decode(&report)
	return report, err
}
