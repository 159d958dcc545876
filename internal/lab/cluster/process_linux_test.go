package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestAGatewayOnAnotherLoopbackIsNotFound(t *testing.T) {
	address := fmt.Sprint("127.0.0.1:", os.Getpid())
	start := func(flags uintptr) int {
		command := exec.Command("sh", "-c", "echo; read line", "gateway", "--listen", address)
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: flags}
		input, _ := command.StdinPipe()
		output, _ := command.StdoutPipe()
		if err := command.Start(); err != nil {
			t.Skip("this user may not make namespaces: ", err)
		}
		t.Cleanup(func() { input.Close(); command.Wait() })
		output.Read(make([]byte, 1))
		return command.Process.Pid
	}
	other, own := start(syscall.CLONE_NEWUSER|syscall.CLONE_NEWNET), start(0)
	if gateway := FindGateway(address); gateway.servedBy(other) || !gateway.servedBy(own) {
		t.Errorf("it takes the other's: %v, and its own: %v", gateway.servedBy(other), gateway.servedBy(own))
	}
}
