package source

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// QEMU's programs lock one byte of an image for each thing that they do to it, and another for each that they forbid.
const (
	qemuDoes, qemuForbids           = 100, 200
	qemuRead, qemuWrite, qemuResize = 0, 1, 3
)

// closingTime outlasts a writer that is already on its way out. A child that was forked with the file open holds it until its exec,
// and a loop device lets go of its file only after it has been detached.
const closingTime = 2 * time.Second

// A watch is what the kernel can tell about the writers of a file or block device.
type watch struct {
	file       *os.File
	info       fs.FileInfo
	fileSystem int64
	before     stamp
	grace      time.Duration // how long a writer gets to go
	pinnable   bool          // The user could give a checksum.
	noWriter   bool          // The kernel has said that nobody has the file open for writing.
	reports    *os.File      // of inotify, which tells of each writer who leaves; nil unless the proof uses one

	behind  *watch           // of a loop device's file
	deleted *unix.LoopInfo64 // names that file, if it is deleted
	through string           // the folder under /sys of the loop device that is being published, if this is its file
}

// watch starts to watch a file. It fails if a writer is known, and returns the watch even then.
// Until the input is closed, QEMU cannot open the file for writing, and a device cannot be mounted.
func (in *Input) watch(file *os.File, info fs.FileInfo, grace time.Duration) (*watch, error) {
	w := &watch{file: file, info: info, grace: grace, pinnable: !in.takesNoChecksum}
	return w, in.startWatch(w)
}

func (in *Input) startWatch(w *watch) (err error) {
	if w.isDevice() {
		// The flush follows any unmount that the claim waits for, and precedes the stamp of the file behind a loop device, which it changes.
		busy := in.claim(w)
		if err := cmp.Or(flushOverlapping(w.file, w.info), busy); err != nil {
			return err
		}
		if err := in.watchBehind(w); err != nil {
			return err
		}
	} else {
		var stat unix.Statfs_t
		_ = unix.Fstatfs(int(w.file.Fd()), &stat) // An unknown file system is trusted with nothing.
		w.fileSystem = stat.Type
		in.listenForWriters(w)
	}
	w.before, err = stampOf(w.file)
	if err != nil {
		return err
	}
	w.before.awaitTick()
	return w.refuseWriters()
}

func (w *watch) isDevice() bool { return w.info.Mode().Type() == os.ModeDevice }

// unchanged fails if the file's stamp has moved, or that of a file behind it.
func (w *watch) unchanged() error {
	for ; w != nil; w = w.behind {
		after, err := stampOf(w.file)
		if err != nil {
			return err
		} else if after != w.before {
			return Changed(w.file.Name())
		}
	}
	return nil
}

// refuseWriters fails if the file, or a file behind it, is known to be open for writing.
func (w *watch) refuseWriters() error {
	if w == nil {
		return nil
	}
	if qemuIsWriting(w.file) {
		return fmt.Errorf("%s is open for writing in QEMU or one of its tools; wait until that process has exited", w.file.Name())
	}
	// A writable loop device is itself a writer of its file, so the kernel's word cannot point to another.
	refusalMeansWriter := !fileSystems[w.fileSystem].needsDelegation && (w.through == "" || attribute(w.through, "ro") == "1")
	look := func() string {
		refusal := askForFileLease(w.file)
		w.noWriter = refusal == nil
		switch {
		case refusalMeansWriter && errors.Is(refusal, unix.EAGAIN):
			return "is open for writing"
		case w.noWriter && w.fileSystem != unix.OVERLAYFS_SUPER_MAGIC:
			return ""
		}
		return w.findWriter()
	}
	var writer string
	w.outlast(func() bool { writer = look(); return writer != "" })
	if err := w.refuseLoopWriters(); err != nil {
		return err
	} else if writer != "" {
		err := fmt.Errorf("%s %s, so it may be unfinished; wait until its writer has closed it", w.file.Name(), writer)
		if w.pinnable {
			err = fmt.Errorf("%w, or give --sha256", err)
		}
		return err
	}
	return w.behind.refuseWriters()
}

// outlast looks again and again until somebody is no longer there, or the grace has passed.
func (w *watch) outlast(there func() bool) {
	for deadline := time.Now().Add(w.grace); there() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
}

// askForFileLease returns nil if nobody has a file open for writing, EAGAIN if somebody has, and another error if the
// kernel will not say. It says so only to the file's owner and to root.
func askForFileLease(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Keeping it would make writers wait.
	}
	return err
}

// claim fails if a block device is mounted, and keeps it from being mounted.
func (in *Input) claim(w *watch) (err error) {
	var claim *os.File
	w.outlast(func() bool {
		claim, err = os.OpenFile(w.file.Name(), os.O_RDONLY|os.O_EXCL, 0)
		return errors.Is(err, unix.EBUSY)
	})
	if errors.Is(err, unix.EBUSY) {
		return fmt.Errorf("%s or one of its partitions is mounted or in use; unmount it, or publish a snapshot", w.file.Name())
	} else if err == nil {
		in.files = append(in.files, claim)
	}
	return err
}

// qemuIsWriting takes a reader's locks, and looks for a writer's. Unlike file leases, these work on block devices and
// across NFS. On a file system without locks it finds none.
func qemuIsWriting(file *os.File) bool {
	for _, at := range []int64{qemuDoes + qemuRead, qemuForbids + qemuWrite, qemuForbids + qemuResize} {
		_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: at, Len: 1})
	}
	for _, at := range []int64{qemuForbids + qemuRead, qemuDoes + qemuWrite, qemuDoes + qemuResize} {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
		if unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK {
			return true
		}
	}
	return false
}
