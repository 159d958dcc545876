package sim

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// copying is an operator who takes backups and, in the class [Restores], restores them.
type copying struct {
	// saved is the last whole backup. taking is the next so far, and nextPage asks for more of it.
	saved, taking *pb.Page
	nextPage      *pb.BackupRequest
	// steps is what is left of a restore, and restored has each restore's backup, by its id.
	steps    []*pb.RestoreRequest
	restored map[uint32]*pb.Page
	session  *pb.Session
	// due is when the operator next sends something.
	due time.Duration

	cursor      *pb.Cursor
	revocations []byte
}

func (m *mix) tendCopies() {
	if m.now < m.due {
		return
	}
	if m.due = m.now + 300*time.Millisecond; len(m.steps) > 0 {
		m.restoreOn()
	} else {
		m.backUp()
	}
}

func (m *mix) backUp() {
	if m.nextPage == nil {
		m.taking, m.nextPage = new(pb.Page), new(pb.BackupRequest)
	}
	asked := m.nextPage
	m.ask(0, &pb.Request{Op: &pb.Request_Backup{Backup: asked}}, func(e *exchange) {
		if m.nextPage != asked {
			return
		}
		page, all := e.response.GetBackup().GetPage(), m.taking
		if m.nextPage = e.response.GetBackup().GetNext(); !e.ok() {
			return
		}
		all.Kvs, all.Leases, all.Producers = append(all.Kvs, page.Kvs...), append(all.Leases, page.Leases...), append(all.Producers, page.Producers...)
		if all.Summary, m.due = page.Summary, m.now+m.between(0, 30*time.Millisecond); page.Summary == nil {
			return
		}
		m.saved, m.due = all, m.now+m.between(0, 3*time.Second)
		if !m.counts(e) || m.checker.judgeFrom > 0 && asked.Epoch != 0 { // its first pages may be from before
			return
		}
		if kvs := latestOf(all); int64(len(kvs)) != all.Summary.Keys {
			m.fail("a backup has %d keys, and its summary is %v", len(kvs), all.Summary)
		}
		lesson{m, all.Summary.Epoch, int64(all.Summary.Index)}.ofCopy(all)
	})
}

// latestOf returns the keys that the pages of a backup come to.
func latestOf(all *pb.Page) (kvs []*pb.KeyValue) {
	latest := map[string]*pb.KeyValue{}
	for _, kv := range all.Kvs {
		latest[string(kv.Key)] = kv
	}
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		if latest[key].Version != 0 {
			kvs = append(kvs, latest[key])
		}
	}
	return kvs
}

// ofCopy takes a backup for the state at the lesson's index. The keys of a lease that is ending are in it, but do not count.
func (l lesson) ofCopy(all *pb.Page) {
	kvs := slices.DeleteFunc(latestOf(all), func(kv *pb.KeyValue) bool {
		return slices.ContainsFunc(all.Leases, func(lease *pb.SavedLease) bool { return lease.Id == kv.Lease && lease.Ttl == 0 })
	})
	l.note(sighting{from: l.index, to: l.index, first: []byte(mixedPrefix), end: []byte(mixedEnd), kvs: kvs, whole: true})
}

// beginRestore takes over from any restore that is under way.
func (m *mix) beginRestore() {
	if m.saved == nil {
		return
	}
	id := uint32(len(m.restored) + 1)
	m.restored[id] = m.saved
	m.checker.faults["a restore begins"]++
	m.tell("run", "restore %d begins, of %v", id, m.saved.Summary)
	m.steps, m.due = []*pb.RestoreRequest{{Id: id, EndsHolds: true, Step: &pb.RestoreRequest_Begin{Begin: m.saved.Summary}}}, 0
	add := func(page *pb.Page) {
		m.steps = append(m.steps, &pb.RestoreRequest{Id: id, Step: &pb.RestoreRequest_Page{Page: page}})
	}
	for kvs := range slices.Chunk(m.saved.Kvs, 12) {
		add(&pb.Page{Kvs: kvs})
	}
	add(&pb.Page{Leases: m.saved.Leases, Producers: m.saved.Producers})
	if m.chance(0.9) { // or else the operator is interrupted
		add(&pb.Page{Summary: m.saved.Summary})
	}
}

// restoreOn sends the next step. The last is never answered, but a copy of it is refused once the restore has ended.
// A late copy of an earlier step would spoil the restore, so each goes in the operator's session.
func (m *mix) restoreOn() {
	step := m.steps[0]
	if m.session == nil {
		m.ask(0, &pb.Request{Op: &pb.Request_SessionOpen{SessionOpen: new(pb.SessionOpenRequest)}}, func(e *exchange) {
			if e.ok() && m.session == nil {
				m.session, m.due = &pb.Session{Id: e.response.GetSessionOpen().GetId(), Epoch: e.epoch(), Sequence: 1}, 0
			}
		})
		return
	}
	m.ask(0, &pb.Request{Op: &pb.Request_Restore{Restore: step}, Session: proto.CloneOf(m.session)}, func(e *exchange) {
		switch {
		case len(m.steps) == 0 || m.steps[0] != step || e.response.Error == pb.Error_ERROR_BUSY:
		case e.ok():
			m.session.Sequence++
			m.steps, m.due, m.session.AnsweredBelow = m.steps[1:], 0, m.session.Sequence
		default:
			m.steps, m.session = nil, nil
		}
	})
}

// learnRestored takes the backup of a complete restore for the state with which its epoch opens.
func (m *mix) learnRestored() {
	for _, epoch := range slices.Sorted(maps.Keys(m.records)) {
		if record := m.records[epoch]; record.Restore.GetComplete() && m.restored[record.Restore.Id] != nil {
			lesson{m, epoch, int64(record.Index)}.ofCopy(m.restored[record.Restore.Id])
		}
	}
}

// restoreAmidFaults is a run of the class [Restores]. It returns how long the group takes to converge once the last has ended.
func (g *Group) restoreAmidFaults() time.Duration {
	m, s := g.mix, newStorm(g, pick(g, nil, nil, losses, latentCorruptions))
	m.restored = map[uint32]*pb.Page{}
	// A roll call may end a restore. So its epoch is judged by its record, and not as if the one before had gone on.
	g.checker.majorityWentBack = true
	g.Run(g.between(time.Second, 3*time.Second))
	for range 1 + g.random.IntN(3) {
		m.steps, m.session = nil, nil
		m.beginRestore()
		if g.chance(0.2) {
			g.Run(g.between(0, 200*time.Millisecond))
			s.rotEverywhere(nil, 3, g.anyNode())
		}
		s.blow(g.between(0, 3*time.Second))
	}
	s.abate(nil)
	g.load(idle)
	restoring := func(n *node) bool { return n.view().Restoring }
	if !g.RunUntil(2*bound, func() bool { return len(m.steps) == 0 && g.agrees() && !slices.ContainsFunc(g.nodes, restoring) }) {
		g.fail("a restore does not end: %s", g.describe())
	}
	m.readEpochs()
	return s.aftermath(Restores)
}

// mirror follows the changes, and now and then reads a part of a base.
func (m *mix) mirror() {
	r := &pb.MirrorRequest{From: m.cursor, Scan: m.chance(0.2), ThenChanges: m.chance(0.5), ChangesRoom: pick[uint32](m.Group, 0, 16)}
	if m.chance(0.7) {
		r.Listed = m.cursor.GetIndex()
	}
	m.ask(0, &pb.Request{Op: &pb.Request_Mirror{Mirror: r}}, func(e *exchange) {
		piece, encoded := new(pb.Piece), e.response.GetMirror().GetPiece()
		if m.cursor = nil; piece.UnmarshalVT(encoded[:max(len(encoded)-pb.ChecksumSize, 0)]) == nil {
			m.cursor = piece.To
		}
	})
}
