package access

import (
	"context"
	"errors"
	"time"
)

// EchoWait is how long a client has to answer an echo.
const EchoWait = 4 * time.Second

// SetEcho is given the transport's way to ask its client.
func (c *Caller) SetEcho(echo func(context.Context) error) {
	c.controller.mutex.Lock()
	defer c.controller.mutex.Unlock()
	c.account.echo = echo
}

// Echo implements [backend.Line].
func (c *Caller) Echo(ctx context.Context) error {
	c.controller.mutex.Lock()
	echo := c.account.echo
	if c.controller.mutex.Unlock(); echo == nil {
		return errors.ErrUnsupported
	}
	ctx, cancel := context.WithTimeout(ctx, EchoWait)
	defer cancel()
	return echo(ctx)
}
