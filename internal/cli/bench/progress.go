package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

// progress draws bars on a terminal. Anywhere else it writes a line as each
// phase begins, which also lets a script time a fault.
type progress struct {
	bars  *mpb.Progress
	mutex sync.Mutex
	out   io.Writer
}

func newProgress(out io.Writer) *progress {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return &progress{bars: mpb.New(mpb.WithOutput(out), mpb.WithWidth(50))}
		}
	}
	return &progress{out: out}
}

func (p *progress) close() {
	if p.bars != nil {
		p.bars.Wait()
	}
}

// bar is one phase's progress. The zero bar shows nothing.
type bar struct{ drawn *mpb.Bar }

func (p *progress) bar(name string, steps int) bar {
	switch {
	case steps <= 0:
	case p.bars != nil:
		return bar{p.bars.AddBar(int64(steps),
			mpb.PrependDecorators(decor.Name(name, decor.WCSyncSpaceR)),
			mpb.AppendDecorators(decor.Percentage(decor.WCSyncSpace), decor.Elapsed(decor.ET_STYLE_GO, decor.WCSyncSpace)))}
	default:
		p.mutex.Lock()
		defer p.mutex.Unlock()
		fmt.Fprintln(p.out, time.Now().Format(time.TimeOnly), name)
	}
	return bar{}
}

func (b bar) step() {
	if b.drawn != nil {
		b.drawn.Increment()
	}
}

func (b bar) close() {
	if b.drawn != nil {
		b.drawn.Abort(false)
	}
}

// wait shows the time passing until the end.
func (p *progress) wait(ctx context.Context, name string, end time.Time) {
	const tick = 250 * time.Millisecond
	steps := (time.Until(end) + tick - 1) / tick
	b := p.bar(name, int(steps))
	defer b.close()
	for left := steps - 1; left >= 0 && sleep(ctx, time.Until(end)-left*tick); left-- {
		b.step()
	}
}
