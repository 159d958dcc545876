package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

func auditCommand() *cobra.Command {
	var since, until string
	var prefix bool
	var from source
	command := connected(&cobra.Command{
		Use:   "audit KEY",
		Short: "Show who changed a key, and when",
		Long: `Print each change to a key of an audited prefix, oldest first: the time, the name in the
client's certificate, its address, and the old and new values. It also prints each span
of the time asked for from which changes may be missing. Times are in the local zone.`,
		Example: `  keelhaul audit enable setpoints/ --keep 2160h
  keelhaul audit setpoints/7 --since 03:00 --until 03:30
  keelhaul audit setpoints/ --prefix --since 24h --json`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) (err error) {
		request := &pb.AuditRequest{Key: []byte(r.args[0])}
		if prefix {
			request.Key, request.RangeEnd = []byte(max(r.args[0], "\x00")), []byte(max(pb.PrefixEnd(r.args[0]), "\x00"))
		}
		if request.SinceMillis, request.UntilMillis, err = parseWindow(since, until, time.Now()); err != nil {
			return err
		}
		if from.path != "" {
			return from.printTrail(r, request)
		} else if from.at != "" || len(from.identityFiles) > 0 {
			return errors.New("--at and --identity need --from")
		}
		return r.printTrail(request, r.Ask)
	})
	command.Flags().BoolVar(&prefix, "prefix", false, "all keys that begin with KEY")
	command.Flags().StringVar(&since, "since", "", "from this `time`: 03:00 (the last), 2027-01-08, \"2027-01-08 03:00\", RFC 3339, or 90m (ago)")
	command.Flags().StringVar(&until, "until", "", "before this `time`; a time of day is the first after --since")
	command.Flags().StringVar(&from.path, "from", "", "read the trail from the `directory` of a mirror, and not from a group")
	from.addFlags(command)
	command.AddCommand(auditEnableCommand(), auditDisableCommand(), auditListCommand())
	return command
}

func (r *run) printTrail(request *pb.AuditRequest, ask backup.Ask) error {
	changed := false
	for epoch := uint64(0); epoch == 0 || request.Cursor != 0; {
		response, err := ask(r.ctx, &pb.Request{Op: &pb.Request_Audit{Audit: request}})
		if err != nil {
			return err
		}
		if epoch = cmp.Or(epoch, response.Header.Epoch); epoch != response.Header.Epoch {
			return errors.New("an epoch opened while the trail was being read; ask again")
		}
		for _, record := range response.GetAudit().GetRecords() {
			changed = changed || len(record.Key) > 0
			if err := r.print(auditJSONOf(record), "%s", describeRecord(record)); err != nil {
				return err
			}
		}
		request.Cursor = response.GetAudit().GetCursor()
	}
	if !changed {
		what, until := "to the key", cmp.Or(request.UntilMillis, pb.EndOfTime)
		if request.RangeEnd != nil {
			what = "under the prefix"
		}
		r.warn("no change %s %q is on record %s", what, r.args[0], during(request.SinceMillis, until))
		if request.RangeEnd == nil && strings.HasSuffix(r.args[0], "/") {
			r.warn("for the keys that begin with it, add --prefix")
		}
	}
	return nil
}

// parseWindow returns zero for a time that is not given.
func parseWindow(since, until string, now time.Time) (from, to int64, _ error) {
	after := now.AddDate(0, 0, -1)
	if since != "" {
		at, err := parseTime(since, now, after)
		if err != nil {
			return 0, 0, err
		}
		from, after = max(at.UnixMilli(), 0), at
	}
	if until == "" {
		return from, 0, nil
	}
	at, err := parseTime(until, now, after)
	if err == nil && at.UnixMilli() <= from {
		err = errors.New("--until must be after --since")
	}
	return from, at.UnixMilli(), err
}

// parseTime takes a time of day for the first such from after on.
func parseTime(text string, now, after time.Time) (time.Time, error) {
	if ago, err := time.ParseDuration(text); err == nil {
		return now.Add(-ago.Abs()), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly} {
		if at, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return at, onlyOnce(at, layout, text)
		}
		for day := range 2 {
			date := after.In(now.Location()).AddDate(0, 0, day).Format(time.DateOnly)
			if at, err := time.ParseInLocation(layout, date+"T"+text, now.Location()); err == nil && !at.Before(after) {
				return at, onlyOnce(at, layout, date+"T"+text)
			}
		}
	}
	return now, fmt.Errorf(`%q is not a time; write 03:00, 2027-01-08, "2027-01-08 03:00", 2027-01-08T03:00:00Z, or 90m for so long ago`, text)
}

// onlyOnce fails if a local time was skipped or repeated, as when summer time begins or ends.
func onlyOnce(at time.Time, layout, text string) error {
	shown, err := time.Parse(layout, text)
	if err != nil || layout == time.RFC3339 || layout == time.DateOnly {
		return err
	}
	var meant []time.Time
	for _, near := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		_, offset := at.Add(near).Zone()
		one := shown.Add(-time.Duration(offset) * time.Second).In(at.Location())
		if _, then := one.Zone(); then == offset && !slices.ContainsFunc(meant, one.Equal) {
			meant = append(meant, one)
		}
	}
	switch len(meant) {
	case 0:
		return fmt.Errorf("the clocks skipped %q in this time zone; give the time in UTC, as in 2027-01-08T03:00:00Z", text)
	case 1:
		return nil
	}
	return fmt.Errorf("%q occurs twice in this time zone; write %s for the first, or %s for the second", text, mirror.Time(meant[0]), mirror.Time(meant[1]))
}

func localTime(millis int64) string {
	return time.UnixMilli(millis).Format("2006-01-02T15:04:05.000Z07:00")
}

func during(earliest, latest int64) string {
	switch {
	case earliest == 0 && latest == pb.EndOfTime:
		return "at any time"
	case earliest == 0:
		return "until " + localTime(latest)
	case latest == pb.EndOfTime:
		return "since " + localTime(earliest)
	}
	return "between " + localTime(earliest) + " and " + localTime(latest)
}

func describeRecord(r *pb.AuditRecord) string {
	span := during(r.Label.Earliest(), r.Label.Latest())
	switch r.Kind {
	case pb.AuditKind_AUDIT_KIND_UNAUDITED:
		return "incomplete " + span + ": the prefix was not audited"
	case pb.AuditKind_AUDIT_KIND_DROPPED:
		return "incomplete " + span + ": records were dropped, for their age or for room"
	case pb.AuditKind_AUDIT_KIND_LOST:
		return fmt.Sprintf("incomplete %s: epoch %d lost data, or restored a backup", span, r.Epoch)
	case pb.AuditKind_AUDIT_KIND_ROLL_CALL:
		return fmt.Sprintf("a blackout %s: epoch %d lost nothing unless a majority of disks were old or dead", span, r.Epoch)
	}
	text := fmt.Sprintf("%s\t%s\t%s\t%s", localTime(r.Label.GetMillis()), cmp.Or(show(r.Label.GetName()), "-"), cmp.Or(show(r.Label.GetAddress()), "-"), r.Kind.Word())
	if len(r.Key) > 0 {
		text += fmt.Sprintf("\t%s\t%s -> %s", show(r.Key), describeValue(r.Old), describeValue(r.New))
	}
	if r.Lease != 0 {
		text += "\tlease " + client.LeaseID(r.Lease).String()
	}
	if r.Label.Earliest() != r.Label.Latest() {
		why := "clocks differed"
		if len(r.Key) > 0 && r.Kind != pb.AuditKind_AUDIT_KIND_PUT { // the span of a large deletion's record reaches to its slice
			why = "cleared away later, or " + why
		}
		text += "\t" + why + ": " + span
	}
	return text
}

func describeValue(v *pb.AuditValue) string {
	switch {
	case v == nil:
		return "none"
	case v.Size < 0:
		return "unknown"
	case v.Size > int64(len(v.Head)):
		return fmt.Sprintf("%q... (%d bytes)", v.Head, v.Size)
	}
	return strconv.Quote(string(v.Head))
}

type auditJSON struct {
	Kind      string          `json:"kind"`
	Time      string          `json:"time,omitempty"`
	Name      string          `json:"name,omitempty"`
	Address   string          `json:"address,omitempty"`
	Key       *string         `json:"key,omitempty"`
	KeyBase64 []byte          `json:"key_base64,omitempty"`
	Old       *auditValueJSON `json:"old,omitempty"`
	New       *auditValueJSON `json:"new,omitempty"`
	Lease     string          `json:"lease,omitempty"`
	Epoch     uint64          `json:"epoch,omitempty"`
	Index     uint64          `json:"index,omitempty"`

	Earliest   string `json:"earliest"`
	Latest     string `json:"latest"`
	Incomplete bool   `json:"incomplete,omitempty"`
}

type auditValueJSON struct {
	entryJSON
	Size int64 `json:"size"`
}

func auditJSONOf(r *pb.AuditRecord) auditJSON {
	value := func(v *pb.AuditValue) (j *auditValueJSON) {
		if v != nil {
			j = &auditValueJSON{Size: v.Size}
			j.Value, j.ValueBase64 = textOrBytes(v.Head)
		}
		return j
	}
	j := auditJSON{
		Kind: r.Kind.Word(), Name: string(r.Label.GetName()), Address: string(r.Label.GetAddress()), Old: value(r.Old), New: value(r.New), Epoch: r.Epoch, Index: r.Index,
		Earliest: pb.AuditTime(r.Label.Earliest()), Latest: pb.AuditTime(r.Label.Latest()), Incomplete: r.Kind.IsGap(),
	}
	if r.Kind < pb.AuditKind_AUDIT_KIND_ROLL_CALL {
		j.Time = pb.AuditTime(r.Label.GetMillis())
	}
	if len(r.Key) > 0 {
		j.Key, j.KeyBase64 = textOrBytes(r.Key)
	}
	if r.Lease != 0 {
		j.Lease = client.LeaseID(r.Lease).String()
	}
	return j
}
