// Package knownbug marks a test as expected to fail. Each such test is named in test/CASES.md.
//
// The test really runs. It checks the right behaviour, and passes what it found wrong, or nil, to
// [Shows] or [MayShow]. If it cannot set its case up, it fails as any test does. An error that
// the test did not make itself goes through [Only], so that no other fault passes for the bug.
package knownbug

import (
	"strings"
	"testing"
)

// Only returns an error of the code under test. It fails the test unless that is nil, or has the bug's symptom in its text.
func Only(t testing.TB, err error, symptom string) error {
	t.Helper()
	if err != nil && !strings.Contains(err.Error(), symptom) {
		t.Errorf("this is not the known bug, which says %q: %v", symptom, err)
	}
	return err
}

// Shows is for a bug that shows in every run. It fails the test once the bug is gone.
func Shows(t testing.TB, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Error("this known bug is gone: make its test an ordinary one, and take it out of test/CASES.md")
		return
	}
	t.Log("expected failure:", wrong)
}

// MayShow is for a bug that shows only by chance. It reports the result, and never fails the test.
func MayShow(t testing.TB, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Log("this known bug did not show in this run")
		return
	}
	t.Log("expected failure:", wrong)
}
