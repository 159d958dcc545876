package server

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestMetricsShowTheStateAndOnlyABackupThatWasSaved(t *testing.T) {
	m := startGroup(t, 1)[0]
	shows := func(lines ...string) {
		t.Helper()
		for _, line := range lines {
			eventually(t, func(context.Context) error {
				if _, text := m.page("/metrics"); !regexp.MustCompile("(?m)^keelhaul_" + line + "$").MatchString(text) {
					return fmt.Errorf("no %s in:\n%s", line, text)
				}
				return nil
			})
		}
	}
	m.put("a", "1")
	m.says("no such file", "backup", filepath.Join(t.TempDir(), "missing", "backup"))
	m.put("b", "2")
	etcd := m.etcd()
	_, err := etcd.Grant(t.Context(), 600)
	must(t, err)
	for _, key := range []string{"a", "b", "c"} {
		<-etcd.Watch(t.Context(), key, clientv3.WithCreatedNotify())
	}
	shows("keys 2", "leases 1", "leases_stand_still 0", "audited 0", "watches 3", "is_leader 1", "log_sync_seconds_count [1-9].*", `info\{group="`+m.GroupName()+`",name="r1",region="`+m.Region+`",version=".+"\} 1`)
	shows(`backup_age_seconds \+Inf`)
	m.says("saved", "backup", filepath.Join(t.TempDir(), "backup"))
	shows("backup_age_seconds [0-9].*")
}
