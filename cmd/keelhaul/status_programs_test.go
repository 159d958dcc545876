package main

import (
	"errors"
	"strings"
	"testing"
)

func TestStatusNamesTheFormatsWhileTheyDiffer(t *testing.T) {
	views := []view{
		{Name: "r1", Version: "new", DiskFormat: 7, WireFormat: 7},
		{Name: "r2", err: errors.New("silent")},
		{Name: "r3", Version: "old"},
	}
	var alike, mixed strings.Builder
	showPrograms(&alike, views[:2])
	showPrograms(&mixed, views)
	for _, want := range []string{"r1: keelhaul new, disk format 7, wire format 7\n", "r3: keelhaul old, an earlier program", "do not hear each other"} {
		if alike.Len() > 0 || !strings.Contains(mixed.String(), want) {
			t.Fatalf("it says %q and %q", &alike, &mixed)
		}
	}
}

func TestStatusSaysThatReplicasOfTwoFingerprintsDoNotConnect(t *testing.T) {
	var out strings.Builder
	showPrograms(&out, []view{{Name: "r1", WireFormat: 8, Fingerprint: "0a"}, {Name: "r2", WireFormat: 8, Fingerprint: "0b"}})
	if text := out.String(); !strings.Contains(text, "wire format 8, fingerprint 0b\n") || !strings.Contains(text, "do not hear each other") {
		t.Fatal(text)
	}
}
