package disk

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// errUnclean is how a file system says that its own structures are corrupt.
const errUnclean = unix.EUCLEAN

// reopenDirect returns a second handle on file whose writes are direct and
// synchronous, or nil.
func reopenDirect(file *os.File, identity fs.FileInfo) *os.File {
	direct, err := os.OpenFile(file.Name(), os.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0)
	if err != nil {
		return nil
	}
	if info, err := direct.Stat(); err != nil || !os.SameFile(info, identity) {
		direct.Close()
		return nil
	}
	return direct
}

func syncData(file *os.File) error {
	err := error(unix.EINTR)
	for err == unix.EINTR {
		err = unix.Fdatasync(int(file.Fd()))
	}
	if err != nil {
		return &fs.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}

// writeOut waits until the device has been given a range. It takes any error of that write, which
// a later sync would then not report.
func writeOut(file *os.File, offset, length int64) error {
	switch err := unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err {
	case nil:
		return nil
	case unix.ENOSYS, unix.EPERM, unix.EINVAL, unix.EOPNOTSUPP, unix.EINTR:
		return syncData(file)
	default:
		return &fs.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
}

// evict is only advice: if it fails, the read that follows comes from the cache.
func evict(file *os.File, offset, length int64) {
	start := offset / Block * Block
	_ = unix.Fadvise(int(file.Fd()), start, offset-start+length+Block-1, unix.FADV_DONTNEED)
}

func readAhead(file *os.File, offset, length int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, length, unix.FADV_WILLNEED) // only advice
}

// changeTime is the one time of a file that its writer cannot set back.
func changeTime(file *os.File) int64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat) // zero is a time like any other
	return stat.Ctim.Nano()
}

// resident reports whether most of a range is in the page cache.
func resident(file *os.File, offset, length int64) bool {
	if cached, known := cachedBytes(file, offset, length); known {
		return 2*cached > length
	}
	// Before Linux 6.5 there is only a read that does not wait.
	n, _ := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, offset, unix.RWF_NOWAIT)
	return n == 1
}

// cachedBytes returns the size of the pages of a range that are in the page cache.
func cachedBytes(file *os.File, offset, length int64) (cached int64, known bool) {
	var stat unix.Cachestat_t
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &stat, 0)
	return int64(stat.Cache) * int64(os.Getpagesize()), err == nil
}

// BytesRead returns how much the process has had read from devices, or zero if that cannot be known.
func BytesRead() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return int64(usage.Inblock) * sector //nolint:unconvert // it has 32 bits on some processors
}
