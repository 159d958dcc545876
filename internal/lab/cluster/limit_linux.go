package cluster

import "golang.org/x/sys/unix"

// limitFiles makes every write to a file fail, or lets them succeed again.
func limitFiles(pid int, full bool) {
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit) != nil {
		return // the process has ended
	}
	if limit.Cur = limit.Max; full {
		limit.Cur = 0
	}
	_ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
}
