package watch

// All watches are served under one mutex, and an event can match any number of them. So
// each client has a share, which bounds the memory of its watches and the work done for them.
//
// Work is counted where it is done. Once a client is over its budget, those of its streams
// that used more than an even part of the budget are throttled: they are given no history,
// and each of their watchers that an event matches is parked. A parked watcher is out of the
// registry, so it costs the feed nothing. It is resumed when the debt is paid, and reads what
// it missed from history. Throttling therefore delays events and never drops one, though a
// client that stays over its budget falls behind until history is trimmed past it.
const (
	// The sizes of one client's watches, as Spec.size counts them: about 40,000 watches with
	// short keys, or 330,000 for a client with all rights.
	maxWatchBytesOfLimitedClient = 32 << 20
	maxWatchBytesOfClient        = 256 << 20

	// A unit of work is one look at a watcher or an event, some tens of nanoseconds.
	workPerPoll = 1 << 19
	// maxDebt bounds how long any count of work, right or damaged, throttles a client.
	maxDebt = 50 * workPerPoll
	// registryWork is for adding a watcher to the registry or removing it, and readWork for
	// one watcher's part in a read of history.
	registryWork, readWork = 32, 8
	// auditWork is for checking one watcher, which costs a further unit for each auditedBytesPerWork
	// of its keys.
	auditWork, auditedBytesPerWork = 8, 128
	// A client with limited rights also pays for encoding and sending each event.
	sendWork, sentBytesPerWork = 8, 64

	// Such a client also has a budget for the state machine's work in reading history. It may
	// run a second ahead. Beyond that none of its streams gets history, not even a new one.
	historyWorkPerPoll           = 800_000
	historyBurst, maxHistoryDebt = 10 * historyWorkPerPoll, 100 * historyWorkPerPoll
)

// A share belongs to one certificate's name or, in plain text, one host. The broker's mutex guards it.
//
// Invariant: streams and watchBytes are sums over the client's streams, and no debt is negative.
// Restored: a census adds the sums up afresh every 5 s, and at the next poll if a restless stream's are impossible.
// Each poll clamps the debts before it pays some off.
type share struct {
	streams, watchBytes int
	debt, historyDebt   int
	place               uint // among the debtors
}

// client names a share. A name can have certificates of both kinds.
type client struct {
	name    string
	limited bool
}

func (c client) maxWatchBytes() int {
	if c.limited {
		return maxWatchBytesOfLimitedClient
	}
	return maxWatchBytesOfClient
}

func (b *Broker) shareOf(c client) *share {
	if b.shares[c] == nil {
		b.shares[c] = new(share)
	}
	return b.shares[c]
}

// join gives a stream its client's share.
func (s *Stream) join() {
	s.share = s.broker.shareOf(s.client)
	s.share.streams++
}

func (s *Stream) charge(work int) {
	s.debt += work
	s.share.debt += work
	s.stir()
}

// chargeSending is for an event that the stream will send.
func (s *Stream) chargeSending(c *change) {
	if s.client.limited {
		s.charge(sendWork + c.size/sentBytesPerWork)
	}
}

// chargeHistory divides the cost of a read among the clients whose watchers chose its start.
func (b *Broker) chargeHistory(watchers []*watcher, work int) {
	payers := map[client]bool{}
	for _, w := range watchers {
		payers[w.stream.client] = true
	}
	for payer := range payers {
		share := b.shareOf(payer)
		share.historyDebt += work / len(payers)
		b.debtors.add(share, &share.place)
	}
}

func (s *Stream) mayReadHistory() bool {
	return s.ctx.Err() == nil && !s.throttled() && (!s.client.limited || s.share.historyDebt <= historyBurst)
}

// throttled spares a client's light streams, since many programs can share one name or host.
func (s *Stream) throttled() bool {
	return s.share.debt > workPerPoll && s.debt > s.budget()
}

func (s *Stream) budget() int { return workPerPoll/max(s.share.streams, 1) + 1 }

// renewShares is called once a poll. It grants each client its next budget, and restarts the
// streams that were waiting for that.
func (b *Broker) renewShares() {
	b.uncounted++
	for _, s := range b.restless {
		if b.debtors.add(s.share, &s.share.place); !s.closed && !s.mayHave(s.share) {
			b.uncounted = rotaSlots
		}
	}
	if b.uncounted >= rotaSlots {
		b.census()
	}
	b.debtors.keep(func(share *share) *uint {
		share.historyDebt = max(min(share.historyDebt, maxHistoryDebt), historyWorkPerPoll) - historyWorkPerPoll
		if share.debt = repay(share.debt, workPerPoll); share.debt+share.historyDebt == 0 {
			return nil
		}
		return &share.place
	})
	for _, s := range b.restless {
		if s.debt = min(repay(s.debt, s.budget()), s.share.debt); s.throttled() {
			continue
		}
		if s.deferred {
			s.deferred = false
			s.signal()
		}
		for w := range s.parked {
			if s.throttled() {
				break
			}
			// To resume a watcher before it has caught up could starve it of history.
			if s.charge(1); !w.behind() {
				w.resume()
			}
		}
	}
}

// mayHave reports whether a share's sums are possible for one that includes the stream.
func (s *Stream) mayHave(share *share) bool {
	return share.streams >= 1 && share.streams <= len(s.broker.streams) && share.watchBytes >= s.watchBytes && share.watchBytes <= s.client.maxWatchBytes()
}

// census is the one visit of all streams and shares. It makes anew whatever is derived from the set of streams.
func (b *Broker) census() {
	b.uncounted = 0
	for client, share := range b.shares {
		// The debt outlives the streams, or closing them would cancel it.
		if share.debt != 0 || share.historyDebt != 0 {
			b.debtors.add(share, &share.place)
		} else if share.streams <= 0 {
			delete(b.shares, client)
		}
		share.streams, share.watchBytes = 0, 0
	}
	for s := range b.streams {
		s.join()
		s.share.watchBytes += s.watchBytes
		s.closed = false
		b.rota.add(s)
	}
}

func repay(debt, budget int) int { return max(min(debt, maxDebt), budget) - budget }

// mayWork reports whether the stream may do work that can wait. If not, the stream is woken when it may.
func (s *Stream) mayWork() bool {
	throttled := s.throttled()
	s.deferred = s.deferred || throttled
	return !throttled
}

// park takes a watcher out of the registry. It is owed the revisions before live from history.
func (w *watcher) park(live int64) {
	s := w.stream
	w.spill(live)
	w.registry.remove(w)
	s.parked[w] = struct{}{}
	s.charge(registryWork)
}

func (w *watcher) parked() bool {
	_, parked := w.stream.parked[w]
	return parked
}

// resume puts a parked watcher back. It is owed all that it missed from history.
func (w *watcher) resume() {
	s := w.stream
	delete(s.parked, w)
	w.owe(w.next, s.broker.index+1)
	w.register()
	s.charge(registryWork)
	s.signal() // a report of progress may have been waiting
}
