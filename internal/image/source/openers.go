package source

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// On tmpfs, a store through a mapping need not move the file's stamp. But whoever writes after a file lease was granted has
// opened the file since. Either it still has it open or mapped, and a second lease is refused, or the kernel has reported the close.
// The kernel sends that report before it stops counting the writer, so none falls between the two.

// listenForWriters must precede the first file lease. Without the kernel's reports, the file is only read twice.
func (in *Input) listenForWriters(w *watch) {
	// The descriptor that created a memfd, which has no name, shows neither in a lease nor in a report.
	if !fileSystems[w.fileSystem].reportsEveryWriter || w.info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return
	}
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return
	}
	reports := os.NewFile(uintptr(fd), "inotify")
	in.files = append(in.files, reports)
	if _, err := unix.InotifyAddWatch(fd, descriptorPath(w.file), unix.IN_MODIFY|unix.IN_CLOSE_WRITE); err == nil {
		w.reports = reports
	}
}

// neverHadWriter reports whether the kernel says that nobody has had the file open for writing since the watch began.
func (w *watch) neverHadWriter() bool {
	if w.reports == nil || !w.noWriter || askForFileLease(w.file) != nil {
		return false
	}
	unread, err := unix.IoctlGetInt(int(w.reports.Fd()), unix.TIOCINQ) // FIONREAD
	return err == nil && unread == 0
}
