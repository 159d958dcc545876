package cli

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func auditEnableCommand() *cobra.Command {
	var keep time.Duration
	var maxSize string
	command := connected(&cobra.Command{
		Use:   "enable PREFIX",
		Short: "Record every change under a prefix",
		Long: `Record every change under a prefix. Each write there then takes twice as long, which is why
nothing is audited at first. If the prefix has a trail, only the limits that you give change.`,
		Example: "  keelhaul audit enable setpoints/ --keep 2160h --max-size 256MiB",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
		maxBytes, err := humanize.ParseBytes(maxSize)
		if err != nil {
			return fmt.Errorf("--max-size %q is not a size such as 256MiB", maxSize)
		}
		trails, err := r.trails()
		if err != nil {
			return err
		}
		request := &pb.AuditSetRequest{KeepMillis: keep.Milliseconds(), MaxBytes: int64(maxBytes)}
		for _, t := range trails {
			if string(t.Prefix) == r.args[0] && !r.command.Flags().Changed("keep") {
				request.KeepMillis = t.KeepMillis
			}
			if string(t.Prefix) == r.args[0] && !r.command.Flags().Changed("max-size") && t.MaxBytes > 0 {
				request.MaxBytes = t.MaxBytes
			}
		}
		return r.setAudit(request)
	})
	command.Flags().DurationVar(&keep, "keep", 90*24*time.Hour, "drop records that are older")
	command.Flags().StringVar(&maxSize, "max-size", size(kvapi.DefaultTrailBytes), "drop the oldest records beyond this `size`, which each replica holds in memory")
	return command
}

func auditDisableCommand() *cobra.Command {
	request := &pb.AuditSetRequest{Disable: true}
	command := connected(&cobra.Command{
		Use:     "disable PREFIX",
		Short:   "Stop recording, and keep the records until they are old",
		Example: "  keelhaul audit disable setpoints/",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error { return r.setAudit(request) })
	command.Flags().BoolVar(&request.Erase, "erase", false, "drop all of its records too")
	return command
}

func (r *run) setAudit(request *pb.AuditSetRequest) error {
	request.Prefix = []byte(r.args[0])
	response, err := r.Ask(r.ctx, &pb.Request{Op: &pb.Request_AuditSet{AuditSet: request}})
	if err != nil {
		return repeatable{err}
	}
	stamp := client.Stamp{Epoch: response.Header.Epoch, Index: response.Header.Index}
	return r.print(stamp, "OK (%v)", stamp)
}

// resumeAudits starts those of a backup's trails that the group lacks. A trail that it has stays as it is.
func (r *run) resumeAudits(audited []*pb.AuditSetRequest) (failed error) {
	for _, request := range audited {
		trails, err := r.trails()
		if err == nil && !slices.ContainsFunc(trails, func(t *pb.AuditTrail) bool { return bytes.HasPrefix(request.Prefix, t.Prefix) }) {
			_, err = r.Ask(r.ctx, &pb.Request{Op: &pb.Request_AuditSet{AuditSet: request}})
		}
		if err != nil {
			failed = errors.Join(failed, fmt.Errorf("%q: %w", request.Prefix, err))
		}
	}
	return failed
}

func (r *run) trails() ([]*pb.AuditTrail, error) {
	response, err := r.Ask(r.ctx, &pb.Request{Op: &pb.Request_AuditList{AuditList: new(pb.AuditListRequest)}})
	return response.GetAuditList().GetTrails(), err
}

type trailJSON struct {
	Prefix      string `json:"prefix"`
	Enabled     bool   `json:"enabled"`
	KeepSeconds int64  `json:"keep_seconds"`
	Bytes       int64  `json:"bytes"`
	MaxBytes    int64  `json:"max_bytes"`
}

func auditListCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:     "list",
		Short:   "List the audited prefixes, and how full their trails are",
		Example: "  keelhaul audit list",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		trails, err := r.trails()
		if err == nil && len(trails) == 0 {
			r.warn("no prefix is audited")
		}
		for _, t := range trails {
			state, keep := "enabled", time.Duration(t.KeepMillis)*time.Millisecond
			if t.Disabled {
				state = "disabled"
			}
			j := trailJSON{string(t.Prefix), !t.Disabled, t.KeepMillis / 1000, t.Bytes, t.MaxBytes}
			if err := r.print(j, "%s\t%s\tkeeps %v\t%s of %s", show(t.Prefix), state, keep, size(t.Bytes), size(t.MaxBytes)); err != nil {
				return err
			}
		}
		return err
	})
}
