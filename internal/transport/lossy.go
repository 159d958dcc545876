package transport

// CUBIC takes each lost packet for a full link, so at a loss of 5% it carries less than a busy group needs. And TCP waits
// 200 ms before it sends the last packet of a burst again, which is many rounds. So a connection that loses packets asks
// the kernel for BBR and for a shorter wait. The others do not, since BBR's timers cost a small machine dearly.
// See journal/speed/a-lossy-connection-asks-for-bbr.md.

const (
	// A lost packet counts against so many sent ones. So the debt grows while more than one in a hundred is lost.
	lossWeight = 100
	// A connection is lossy from a debt of lossyDebt until it has none.
	lossyDebt, maxDebt = 2 * lossWeight, 100 * lossWeight
	// lookEvery is after how many writes the kernel is asked.
	lookEvery = 4
)

// kernelSocket is the kernel's side of a connection. Where the kernel refuses, it does nothing.
type kernelSocket interface {
	// packets returns how many have been sent, and how many of those were repeats of lost ones. That falls when the peer says that it got one twice.
	// Linux never lengthens a connection's wait again, so such needless repeats outlast a loss.
	packets() (sent, resent uint32)
	bearLoss(lossy bool)
}

// lossWatch tunes one connection.
//
// Invariant: none is needed, since it changes only the speed.
// Restored: each look clamps the debt, which is paid after maxDebt packets that are not lost.
type lossWatch struct {
	socket       kernelSocket
	sent, resent uint32
	debt         int64
	writes       uint8
	lossy        bool
}

func (w *lossWatch) wrote() {
	if w.writes++; w.writes%lookEvery != 0 {
		return
	}
	sent, resent := w.socket.packets()
	w.debt = min(max(w.debt+lossWeight*int64(int32(resent-w.resent))-int64(sent-w.sent), 0), maxDebt)
	w.sent, w.resent = sent, resent
	if lossy := w.debt >= lossyDebt || w.lossy && w.debt > 0; lossy != w.lossy {
		w.lossy = lossy
		w.socket.bearLoss(lossy)
	}
}
