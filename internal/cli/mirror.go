package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

func mirrorCommand() *cobra.Command {
	var options mirror.Options
	var encryptTo []string
	var maxSize, address string
	command := patient(connected(&cobra.Command{
		Use:   "mirror DIRECTORY",
		Short: "Keep a backup that is never more than a moment old",
		Long: `Copy a group into a directory, and then its changes twice a second, until stopped. Each
such cut has the keys, leases, producers, revocations and audit trails of one moment.
"keelhaul restore DIRECTORY" takes the last cut, or that of any time within --keep.

Files only grow, so rsync or rclone can carry them off. The mirror goes on after its own
crash and the group's outages, and copies everything again if its files are damaged.
If the group loses data, the files from before are kept until you remove them.
It needs the right to read every key.`,
		Example: `  keelhaul mirror /srv/north --endpoints n1:2379,n2:2389,n3:2399
  keelhaul mirror /srv/north --keep 168h --encrypt-to north.pub --http :2377`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) (err error) {
		if options.Recipients, err = backup.Recipients(encryptTo); err != nil {
			return fmt.Errorf("--encrypt-to: %w", err)
		}
		if options.Keep < 10*time.Second {
			return errors.New("--keep must be at least 10s")
		}
		if options.MaxBytes, err = roomIn(r.args[0], maxSize); err != nil {
			return err
		}
		if options.Signer, err = r.signer(); err != nil {
			return err
		}
		// A piece may take long on a thin link, and a second copy of it would only take longer.
		config := r.config
		config.HedgeAfter = 250 * time.Millisecond
		group, err := client.New(config)
		if err != nil {
			return err
		}
		defer group.Close()
		options.Dir, options.Ask, options.Group, options.Fatal = r.args[0], group.Ask, group.Group, lasts
		// systemd sets this when it gives a service copies of its keys, and makes new copies only at a start.
		options.Restarted = os.Getenv("CREDENTIALS_DIRECTORY") != ""
		options.Log = slog.New(slog.NewTextHandler(r.command.ErrOrStderr(), nil))
		if r.json {
			options.Log = slog.New(slog.NewJSONHandler(r.command.ErrOrStderr(), nil))
		}
		figures := new(mirror.Figures)
		if address != "" {
			server, err := serveFigures(address, figures)
			if err != nil {
				return fmt.Errorf("--http: %w", err)
			}
			defer server.Close()
			address = server.Addr
		}
		options.Log.Info("mirroring", "event", "start", "directory", options.Dir, "keep", options.Keep, "max_size", size(options.MaxBytes), "encrypted", len(encryptTo) > 0, "http", address)
		if err = mirror.Follow(r.ctx, options, figures); errors.Is(err, pb.Error_ERROR_MALFORMED) {
			return errors.New("the group's program is too old to be mirrored; upgrade it")
		}
		return err
	}))
	timeout := command.Flags().Lookup("timeout") // Pieces get smaller, and the log gets a cause, only when a call has ended.
	timeout.DefValue = "15s"
	cobra.CheckErr(timeout.Value.Set(timeout.DefValue))
	command.Flags().DurationVar(&options.Keep, "keep", 72*time.Hour, "drop cuts that are older")
	command.Flags().StringVar(&maxSize, "max-size", "", "drop the oldest cuts beyond this `size`, such as 200GiB (default: half of the file system)")
	command.Flags().StringVar(&address, "http", "", "serve /metrics at this `address`, such as :2377")
	addEncryptFlag(command, &encryptTo)
	command.AddCommand(mirrorCheckCommand())
	return command
}

// lasts reports whether no retry can mend an error.
func lasts(err error) bool {
	return errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrRevoked) || errors.Is(err, client.ErrCertificate) ||
		errors.Is(err, client.ErrOtherGroup) || errors.Is(err, pb.Error_ERROR_MALFORMED)
}

// roomIn makes a directory, and returns how much it may hold.
func roomIn(dir, maxSize string) (int64, error) {
	if maxSize != "" {
		bytes, err := humanize.ParseBytes(maxSize)
		if err != nil || bytes < 1<<20 {
			return 0, fmt.Errorf("--max-size %q is not a size of at least 1MiB, such as 200GiB", maxSize)
		}
		return int64(min(bytes, math.MaxInt64)), nil
	}
	var system unix.Statfs_t
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return 0, err
	}
	if err := unix.Statfs(dir, &system); err != nil || system.Blocks == 0 {
		return 0, fmt.Errorf("the size of the file system of %s is unknown; give --max-size", dir)
	}
	return int64(min(system.Blocks*uint64(system.Bsize)/2, math.MaxInt64)), nil
}

func serveFigures(address string, f *mirror.Figures) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	registry, started := prometheus.NewRegistry(), time.Now()
	gauge := func(name, help string, value func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_mirror_" + name, Help: help}, value))
	}
	counter := func(name, help string, count *atomic.Int64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "keelhaul_mirror_" + name, Help: help}, func() float64 { return float64(count.Load()) }))
	}
	since := func(millis int64) float64 { return time.Since(time.UnixMilli(millis)).Seconds() }
	gauge("lag_seconds", "How much would be lost with the group now. Until a cut can be restored, the time since the mirror started.", func() float64 {
		if lag, restorable := f.Lag(); restorable {
			return lag.Seconds()
		}
		return time.Since(started).Seconds()
	})
	gauge("reach_seconds", "The age of the oldest cut since the last loss.", func() float64 { return since(cmp.Or(f.Oldest.Load(), time.Now().UnixMilli())) })
	gauge("uptime_seconds", "The time since the mirror started.", func() float64 { return time.Since(started).Seconds() })
	gauge("bytes", "The size of the files.", func() float64 { return float64(f.Bytes.Load()) })
	gauge("losses", "Folders from before a loss, which are kept until somebody removes them.", func() float64 { return float64(f.Losses.Load()) })
	counter("bases_total", "Whole copies that were finished.", &f.Bases)
	counter("gaps_total", "Times that the group could not go on from the last cut.", &f.Gaps)
	counter("damages_total", "Times that the files were found damaged.", &f.Damages)
	pages := http.NewServeMux()
	pages.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	server := &http.Server{Addr: listener.Addr().String(), Handler: pages, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

func mirrorCheckCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "check DIRECTORY",
		Short: "List the times that a mirror can be restored at",
		Long: `Read every file of a mirror, and list the stretches of time in which it has cuts. It needs
no group and no key, and fails if any file is damaged or missing. To check the content
of a cut as well, use "keelhaul restore --check".`,
		Example: "  keelhaul mirror check /srv/north",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			spans, err := mirror.Survey(args[0])
			r, sound := &run{command: command, json: asJSON}, true
			for _, s := range spans {
				if sound = sound && s.Damage == nil; s.Damage != nil {
					err = cmp.Or(err, r.print(map[string]any{"folder": s.Folder, "error": s.Damage.Error()}, "%v", s.Damage))
					continue
				}
				first, last := mirror.Time(s.First), mirror.Time(s.Last)
				err = cmp.Or(err, r.print(map[string]any{"folder": s.Folder, "first": first, "last": last, "keys": s.Keys, "at_most": s.Unswept}, "%s to %s\t%s at the end\t%s", first, last, mirror.Keys(s.Keys, s.Unswept), s.Folder))
			}
			if err == nil && !sound {
				return errors.New("only the times that are listed can be restored")
			}
			return err
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON, an object to a line")
	return command
}
