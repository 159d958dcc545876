package poll

import (
	"bytes"
	"sync"
	"time"
)

const (
	// imitatedBytes is the size of the buffer that an imitation has for each direction.
	imitatedBytes = 16 << 10
	// linger is how long a connection that has been removed may take to write its last bytes.
	linger = 100 * time.Millisecond
)

// An imitation drives any connection, with one goroutine that reads and one that writes.
type imitation struct {
	set  *Set
	conn *Conn
	// taken tells the reader that its bytes have been received.
	taken chan struct{}

	mutex             sync.Mutex
	arrived           []byte
	err               error
	writing, released bool
}

func imitate(set *Set, conn *Conn) *imitation {
	d := &imitation{set: set, conn: conn, taken: make(chan struct{}, 1)}
	go d.read()
	return d
}

func (d *imitation) read() {
	for buffer, open := make([]byte, imitatedBytes), true; open; _, open = <-d.taken {
		n, err := d.conn.Conn.Read(buffer)
		d.mutex.Lock()
		if d.arrived = buffer[:n]; err != nil && n == 0 {
			d.err = err
		}
		d.mutex.Unlock()
		d.set.note(d.conn)
	}
}

func (d *imitation) receive(buffer []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil || d.arrived == nil {
		return 0, d.err
	}
	n := copy(buffer, d.arrived)
	d.arrived = nil
	d.taken <- struct{}{}
	return n, nil
}

func (d *imitation) send(data []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil || d.writing {
		return 0, d.err
	}
	d.writing, data = true, bytes.Clone(data[:min(len(data), 4*imitatedBytes)])
	go d.write(data)
	return len(data), nil
}

func (d *imitation) write(data []byte) {
	_, err := d.conn.Conn.Write(data)
	d.mutex.Lock()
	if d.writing = false; err != nil {
		d.err = err
	}
	released := d.released
	if d.mutex.Unlock(); released {
		d.conn.Conn.Close()
	} else {
		d.set.note(d.conn)
	}
}

// await has nothing to remember: each arrival and each finished write is noted once, wanted or not.
func (d *imitation) await(read, _ bool) error {
	if read {
		d.set.note(d.conn)
	}
	return nil
}

func (d *imitation) abort() {
	d.mutex.Lock()
	d.err = errAborted
	d.mutex.Unlock()
	d.conn.Conn.Close()
	d.set.note(d.conn)
}

func (d *imitation) quiet() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.arrived == nil && d.err == nil
}

func (d *imitation) unread() (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.arrived), d.err
}

func (d *imitation) failure() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.err
}

func (d *imitation) release() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	close(d.taken)
	if d.released = true; !d.writing || d.conn.Conn.SetWriteDeadline(time.Now().Add(linger)) != nil {
		d.conn.Conn.Close()
	}
}
