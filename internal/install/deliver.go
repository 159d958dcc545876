package install

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"time"
)

const (
	// readerPatience is more than ssh takes to give up on a host.
	readerPatience = 3 * time.Minute
	// readerGrace lets the reader end by the same Ctrl-C.
	readerGrace = time.Second
)

// Deliver is Write, but also fails if a pipe's reader leaves without reading, as an ssh that cannot log in does.
// A write that fits a pipe's buffer does not show that. If Deliver cannot tell, the bundle counts as delivered.
func (b *Bundle) Deliver(ctx context.Context, to io.Writer) error {
	var packed bytes.Buffer
	if err := b.Write(&packed); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- deliver(packed.Bytes(), to) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(readerGrace):
		return nil
	}
}

func deliver(content []byte, to io.Writer) error {
	_, err := to.Write(content)
	pipe, isFile := to.(*os.File)
	if err != nil || !isFile {
		return err
	}
	for deadline := time.Now().Add(readerPatience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if unread, abandoned := pipeState(pipe); unread < len(content) {
			break
		} else if abandoned {
			return errors.New("the pipe's reader ended without reading the bundle")
		}
	}
	return nil
}
