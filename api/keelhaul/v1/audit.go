package keelhaulv1

import (
	"strings"
	"time"
)

// EndOfTime is the last millisecond of the year 9999.
const EndOfTime = 253402300799999

// AuditTime writes a time of a trail as RFC 3339 does, in UTC.
func AuditTime(millis int64) string {
	return time.UnixMilli(millis).UTC().Format("2006-01-02T15:04:05.000Z")
}

// Earliest bounds the true time from below.
func (x *AuditLabel) Earliest() int64 { return x.GetMillis() - x.GetEarlier() }

// Latest bounds it from above.
func (x *AuditLabel) Latest() int64 { return x.GetMillis() + x.GetLater() }

// IsGap reports whether changes may be missing between a record's earliest and latest times.
func (x AuditKind) IsGap() bool { return x >= AuditKind_AUDIT_KIND_UNAUDITED }

// Word is the kind's name in JSON and on a terminal.
func (x AuditKind) Word() string {
	return strings.ToLower(strings.TrimPrefix(x.String(), "AUDIT_KIND_"))
}
