package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestEarlierKeysAreRefusedWithAdvice(t *testing.T) {
	dir := t.TempDir()
	if _, err := Init(Plan{Dir: dir, Replicas: 1, BasePort: 2379}, func(*Config) error { return nil }); err != nil {
		t.Fatal(err)
	}
	authority, err := OpenAuthority(dir)
	if err != nil {
		t.Fatal(err)
	}
	var w writer
	keys, template := authority.Keys("r1"), peerTemplate(identity{}, 0)
	template.URIs = nil
	w.issue(filepath.Join(keys, "peer"), authority.self, template)
	for _, path := range []string{"keys/r1/" + hashKeyFile, "keys/r1/spare", "r1/spare", "r1.mark.spare"} {
		w.keepError(os.Remove(filepath.Join(dir, path)))
	}
	if _, err := Load(Path(dir, 0)); w.err != nil || !errors.Is(err, errEarlierKeys) {
		t.Fatal(w.err, err)
	}
}
