package config

import (
	"bytes"
	"os"
	"slices"
	"testing"
)

// Some damage leaves the signature good: a digit in upper case, or anything after the last.
// The command counts pledges by their bytes, so it would wait for such a member for ever.
func TestADamagedPledgeIsGivenAgain(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 3})
	authority, err := OpenAuthority(dir)
	check(t, err)
	maker, founding, err := authority.Manifests()
	check(t, err)
	proposal, err := maker.Propose(founding.Remove(2, false))
	check(t, err)
	member := mustLoad(t, Path(dir, 0))
	member.Pledge(proposal)

	last := len(proposal) - 1
	flipped := func(at int) []byte {
		damaged := slices.Clone(proposal)
		damaged[at] ^= 0x20
		return damaged
	}
	for name, damaged := range map[string][]byte{
		"empty":                nil,
		"cut in half":          proposal[:last/2],
		"without its line end": proposal[:last],
		"padded with zeros":    slices.Concat(proposal, make([]byte, 512)),
		"a flip in the text":   flipped(2),
		"a flip in a digit":    flipped(bytes.LastIndexAny(proposal, "abcdef")),
		"a flip in the end":    flipped(last),
	} {
		check(t, os.WriteFile(member.kept(pledgeFile), damaged, 0o600))
		if given := member.Pledge(proposal); !bytes.Equal(given, proposal) {
			t.Errorf("%s: it pledges itself to %q", name, given)
		}
		if kept, _ := os.ReadFile(member.kept(pledgeFile)); !bytes.Equal(kept, proposal) {
			t.Errorf("%s: the file is not mended", name)
		}
	}
}

// A pledge that ended with the call would count towards a majority for one change, and then for its rival.
func TestAPledgeThatCannotBeStoredIsNotGiven(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 3})
	authority, err := OpenAuthority(dir)
	check(t, err)
	maker, founding, err := authority.Manifests()
	check(t, err)
	first, err := maker.Propose(founding.Remove(2, false))
	check(t, err)
	rival, err := maker.Propose(founding.Remove(1, false))
	check(t, err)
	member := mustLoad(t, Path(dir, 0))

	obstacle := member.kept(pledgeFile) + ".new"
	check(t, os.MkdirAll(obstacle, 0o700))
	for _, proposal := range [][]byte{first, rival} {
		if given := member.Pledge(proposal); given != nil {
			t.Errorf("it cannot write, and pledges itself to %q", given)
		}
	}
	check(t, os.Remove(obstacle))
	for _, proposal := range [][]byte{first, rival, nil} {
		if given := member.Pledge(proposal); !bytes.Equal(given, first) {
			t.Errorf("offered %q, it pledges itself to %q", proposal, given)
		}
	}
}
