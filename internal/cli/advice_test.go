package cli

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

func TestAnUnconfirmedRestoreIsNotSaidToHaveChangedNothing(t *testing.T) {
	if advice := adviceFor(errors.Join(backup.ErrUnconfirmed, client.ErrUnavailable)); advice != "" {
		t.Error(advice)
	}
}

func TestACommandThatHasWrittenIsNotSaidToHaveChangedNothing(t *testing.T) {
	if advice := adviceFor(partlyDone{client.ErrUnavailable}); advice != "" {
		t.Error(advice)
	}
}
