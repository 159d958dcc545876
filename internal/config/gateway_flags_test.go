package config

import (
	"slices"
	"testing"
)

func TestAGatewaysFlagsAreReadAsPeopleWriteThem(t *testing.T) {
	want := []string{"--endpoints", "n1:2379,s1:2379", "--name", "a#b"}
	for _, text := range []string{
		"--endpoints n1:2379,s1:2379 --name a#b\r\n",
		"# it's the second that is the reserve\n--endpoints n1:2379,s1:2379 # both\n--name a#b",
		`--endpoints "n1:2379, s1:2379" --name 'a#b'`,
		"--endpoints n1:2379,\n  s1:2379,\n--name a#b,\n",
		"--endpoints n1:2379,\\\r\n s1:2379 \\\n    --name a#b\n",
	} {
		if got := wordsOfFlags([]byte(text)); !slices.Equal(got, want) {
			t.Errorf("%q has the words %q", text, got)
		}
	}
}
