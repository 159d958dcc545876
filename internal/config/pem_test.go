package config

import (
	"encoding/pem"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/userfile/userfiletest"
	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

func TestRequestsAsPeopleSaveThem(t *testing.T) {
	key := rightstest.NewKey()
	one := string(rightstest.RequestPEM("rtu-7", key))
	block, _ := pem.Decode([]byte(one))
	if found, err := ParseRequests(block.Bytes); err != nil || len(found) != 1 {
		t.Error("DER: ", err)
	}
	twice := map[string]string{
		"text around":       "Certificate Request:\n    Data:\n" + one + "\nand another:\n" + one + "regards",
		"marked and joined": "\ufeff" + one + "\ufeff" + one,
		"no last newlines":  strings.Repeat(strings.TrimSpace(one), 2),
		"indented":          strings.ReplaceAll(one+one, "\n", " \n    "),
		"by Windows":        strings.ReplaceAll(one+one, "CERTIFICATE", "NEW CERTIFICATE"),
		"ended as in C":     one + one + "\x00",
		"with its key":      string(rightstest.KeyPEM(key)) + one + one,
	}
	for name, save := range userfiletest.Editors {
		twice[name] = string(save([]byte(one + one)))
	}
	for name, text := range twice {
		if found, err := ParseRequests([]byte(text)); err != nil || len(found) != 2 || found[1].Subject.CommonName != "rtu-7" {
			t.Errorf("%s: %d requests, %v", name, len(found), err)
		}
	}
	little, big := userfiletest.Editors["UTF-16, little-endian"]([]byte(one)), userfiletest.Editors["UTF-16, big-endian, LF"]([]byte(one))
	forms := [][]byte{[]byte(one), block.Bytes, little, little[2:], big}
	for i, first := range forms {
		for j, second := range forms {
			if found, err := ParseRequests(slices.Concat(first, second)); err == nil && len(found) != 2 {
				t.Errorf("of the forms %d and %d, one is passed over", i, j)
			}
		}
	}
	for text, cause := range map[string]string{
		"":                             "holds no certificate request",
		one[:100] + "\n" + one:         "block 1 is damaged",
		one + one[100:]:                "lacks its BEGIN",
		string(rightstest.KeyPEM(key)): "holds a key",
		one + string(rightstest.NewRoot("corp").ChainPEM()): `block 2 is a "CERTIFICATE"`,
	} {
		if _, err := ParseRequests([]byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("it should say %q, and says %v", cause, err)
		}
	}
}

func FuzzParseRequests(f *testing.F) {
	f.Add(rightstest.RequestPEM("rtu-7", rightstest.NewKey()))
	f.Fuzz(func(t *testing.T, content []byte) {
		if found, err := ParseRequests(content); (err == nil) != (len(found) > 0) {
			t.Errorf("%d requests, and %v", len(found), err)
		}
	})
}
