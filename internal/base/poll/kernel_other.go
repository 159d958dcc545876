//go:build !linux

package poll

// On other systems every connection is imitated.
type kernel struct{}

func (*kernel) take(*Set, *Conn) (driver, error)    { return nil, nil }
func (*kernel) ready(conns []*Conn) ([]*Conn, bool) { return conns, false }
func (*kernel) arm()                                {}
func (*kernel) close()                              {}
