package cli

import (
	"os"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

// withBar shows, on a terminal, how far pages have got with so many keys.
func (r *run) withBar(name string, keys int64, pages backup.Pages) backup.Pages {
	out, _ := r.command.ErrOrStderr().(*os.File)
	if info, err := out.Stat(); err != nil || info.Mode()&os.ModeCharDevice == 0 {
		return pages
	}
	return func(yield func(*pb.Page, error) bool) {
		bars := mpb.New(mpb.WithOutput(out), mpb.WithWidth(50))
		defer bars.Wait()
		bar := bars.AddBar(keys+1, mpb.PrependDecorators(decor.Name(name, decor.WC{W: 10, C: decor.DindentRight})),
			mpb.AppendDecorators(decor.Percentage(decor.WCSyncSpace), decor.Elapsed(decor.ET_STYLE_GO, decor.WCSyncSpace)))
		defer bar.Abort(false)
		var done int64
		var highest string
		for page, err := range pages {
			for _, kv := range page.GetKvs() {
				if string(kv.Key) > highest { // and not one that has changed, and comes again
					done, highest = min(done+1, keys), string(kv.Key)
				}
			}
			if page.GetSummary() != nil {
				done = keys + 1
			}
			if bar.SetCurrent(done); !yield(page, err) {
				return
			}
		}
	}
}
