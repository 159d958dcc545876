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

const roomToSpare = 32 << 20

// requireRoom returns an error if some disks of a site are too small, unless those of a majority are known not to be.
func (r *run) requireRoom(site []sighting, summary *pb.Summary) error {
	var members []*pb.Member
	var id uint64
	addresses := map[string]bool{}
	for _, one := range site {
		addresses[one.address], members, id = true, one.Members, one.SiteId
	}
	for _, member := range members {
		addresses[addressOf(member.ClientUrl)] = true
	}
	reports := r.surveyRoom(slices.Collect(maps.Keys(addresses)), id, len(members))
	switch enough, short := judgeRoom(members, reports, roomFor(summary)); {
	case short != nil && !enough:
		return fmt.Errorf("it does not fit the disks, and the group would serve nothing once they were full:\n%w\nNothing was changed. Make room there", short)
	case short != nil:
		r.warn("A majority has room for this, but these may stop until you make some:\n%v", short)
	case !enough:
		r.warn("Too few replicas say how much room their disks have. Each needs %s free.", size(int64(roomFor(summary))))
	}
	return r.ctx.Err()
}

// judgeRoom reports whether a majority of the voters has room, and names the members that lack it.
func judgeRoom(members []*pb.Member, reports map[string]room.Report, each uint64) (enough bool, short error) {
	sharers := map[string]uint64{}
	for _, report := range reports {
		sharers[report.Disk]++
	}
	voters, roomy := 0, 0
	for _, member := range members {
		report, known := reports[member.Name]
		needed := each * sharers[report.Disk]
		if known && report.FreeBytes < needed {
			whose := "it needs"
			if needed > each {
				whose = fmt.Sprintf("the %d replicas on that disk need", sharers[report.Disk])
			}
			short = errors.Join(short, fmt.Errorf("  %s has %s free, and %s %s", member.Name, size(int64(report.FreeBytes)), whose, size(int64(needed))))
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
func (r *run) surveyRoom(addresses []string, site uint64, members int) map[string]room.Report {
	ctx, cancel := context.WithTimeout(r.ctx, min(r.timeout, strangersWait))
	defer cancel()
	reports := map[string]room.Report{}
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for _, address := range addresses {
		asking.Go(func() {
			report, err := r.askRoom(ctx, address)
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

func (r *run) askRoom(ctx context.Context, address string) (report room.Report, _ error) {
	scheme := "http://"
	if r.config.TLS != nil || slices.ContainsFunc(r.config.Endpoints, isHTTPS) {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+address+room.Path, nil)
	if err != nil {
		return report, err
	}
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return r.names.Dial(ctx, address) }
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
