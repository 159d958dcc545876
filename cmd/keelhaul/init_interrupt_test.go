package main

import (
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

func TestAnInterruptLeavesNoHalfOfAGroup(t *testing.T) {
	self, _ := os.FindProcess(os.Getpid())
	plan := config.Plan{Dir: t.TempDir(), Replicas: 9, BasePort: 2}
	_, err := makeGroup(plan, func(c *config.Config) error {
		defer time.Sleep(100 * time.Millisecond << c.Seat) // A signal takes time to arrive.
		if c.Seat > 0 {
			return nil
		}
		return self.Signal(os.Interrupt)
	})
	if left, _ := os.ReadDir(plan.Dir); err == nil || len(left) > 0 {
		t.Errorf("it says %v, and leaves %v", err, left)
	}
}
