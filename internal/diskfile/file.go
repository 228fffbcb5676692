package diskfile

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/clients"
)

// file is a FUSE file system whose root is one file of a fixed size.
type file struct {
	fuse.RawFileSystem
	node       *connection
	handles    *handles
	attributes *attributes
	pin        *pin
	direct     directWrites
	buffered   bufferedWrites
	refills    refills
	point      *os.File
	refused    func(cause error) // hears of a refused write before its caller does
	seek       func(from int64, hole bool) (int64, error)
	size       int64
	readOnly   bool
}

func (f *file) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.SetAttr(nil, new(fuse.SetAttrIn), out)
}

// SetAttr lets libvirt change the owner. It refuses a truncation, after which a program would count on reading zeros.
// The kernel has checked the caller's rights.
func (f *file) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if size, set := in.GetSize(); set && size != uint64(f.size) {
		return fuse.EPERM
	}
	if f.readOnly { // The kernel would not notice that an asynchronous write has moved another file's time.
		out.SetTimeout(time.Hour)
	}
	var err error
	out.Attr, err = f.attributes.set(in)
	return fuse.ToStatus(err)
}

// StatFs shows an empty file system, since the disk's room is the node's. It also answers File.ask: the number of files is that of opens,
// and one block is reserved once somebody has written to the bare mount point.
func (f *file) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	blocks, opens := uint64(f.size/sector), uint64(f.node.opens.Load())
	*out = fuse.StatfsOut{Blocks: blocks, Bfree: blocks, Bavail: blocks, Files: opens, Ffree: opens, Bsize: sector, Frsize: sector, NameLen: unix.NAME_MAX}
	if isWritten(f.point) {
		out.Bavail--
	}
	return fuse.OK
}

// Open returns once the node counts the disk as used. It keeps the cached pages: dropping one whose write is under way
// would let a reader bring the old bytes back.
func (f *file) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	access := uint8(in.Flags & syscall.O_ACCMODE)
	if f.readOnly && access != syscall.O_RDONLY {
		return fuse.EROFS
	}
	out.OpenFlags = fuse.FOPEN_NOFLUSH | fuse.FOPEN_KEEP_CACHE
	out.Fh = in.Unique &^ resent
	status := f.addHandle(out.Fh, userOf(in.Pid), access)
	if status.Ok() {
		status = f.node.do(in.Unique, func(*nbd.Client) error { return nil })
	}
	if status.Ok() {
		status = fuse.ToStatus(f.handles.noteReturn(out.Fh))
	}
	if !status.Ok() {
		f.Release(nil, &fuse.ReleaseIn{Fh: out.Fh})
	}
	return status
}

// addHandle gives a writer a moment to go, since the kernel tells of a close only after that has returned.
// Beside a loop device it then admits the opener, who may be setting up another.
func (f *file) addHandle(id uint64, opener user, access uint8) fuse.Status {
	for began := time.Now(); ; time.Sleep(lookEvery) {
		late := time.Since(began) > clients.PartingTime
		added, err := f.handles.open(id, opener, access, func(writer user) bool { return access == syscall.O_RDONLY || late && writer == kernel })
		if added {
			f.countOpens(1)
		}
		if !errors.Is(err, errOtherWriter) {
			return fuse.ToStatus(err)
		} else if late {
			return fuse.EPERM
		}
	}
}

func (f *file) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if f.handles.release(in.Fh) {
		f.countOpens(-1)
	}
}

// countOpens lets go of the file system first, so that an unmounted file has gone by the time that the node sees it closed.
func (f *file) countOpens(change int64) {
	f.pin.countOpens(change)
	f.node.countOpens(change)
}

// claim says whether a handle may change the disk. Any thread may write a mapped page back, through the handle that was last mapped for writing.
func (f *file) claim(handle uint64, thread uint32, mapped bool) fuse.Status {
	var err error
	if mapped {
		err = f.handles.checkStores(handle)
		if err == nil {
			err = f.handles.claim(handle, nobody)
		}
	} else if !f.handles.wrote(handle) {
		err = f.handles.claim(handle, userOf(thread))
	}
	if errors.Is(err, os.ErrClosed) { // the request has been abandoned
		return fuse.EIO
	} else if err != nil {
		f.refused(err)
		return fuse.EPERM
	}
	return fuse.OK
}

// within returns how much of a range lies on the disk.
func (f *file) within(off, length uint64) int64 {
	return int64(min(length, uint64(f.size)-min(off, uint64(f.size))))
}

func (f *file) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if readsDirectly(in) && !isAligned(in.Offset, in.Size) {
		return nil, fuse.EINVAL
	}
	p := buffer[:f.within(in.Offset, uint64(in.Size))]
	return fuse.ReadResultData(p), f.node.do(in.Unique, func(c *nbd.Client) error { return c.ReadAt(p, int64(in.Offset)) })
}

const sector = 512

// isAligned reports whether O_DIRECT may use a range. QEMU finds the size of a file's sectors by what it refuses, and else assumes 4096.
func isAligned(off uint64, length uint32) bool { return (off|uint64(length))%sector == 0 }

// Lseek finds holes. It may take any range for data, and does so where the node cannot know or does not say.
func (f *file) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if in.Offset >= uint64(f.size) {
		return fuse.Status(syscall.ENXIO)
	}
	hole, found := in.Whence == unix.SEEK_HOLE, int64(in.Offset)
	if hole {
		found = f.size
	}
	status := f.node.do(in.Unique, func(*nbd.Client) error { return nil })
	if status.Ok() && !f.handles.mayHaveStores() {
		if exact, err := f.seek(int64(in.Offset), hole); err == nil {
			found = exact
		}
	}
	if !hole && found == f.size {
		return fuse.Status(syscall.ENXIO)
	}
	out.Offset = uint64(found)
	return status
}

func (f *file) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if writesDirectly(in) && !isAligned(in.Offset, in.Size) {
		return 0, fuse.EINVAL
	}
	p := data[:f.within(in.Offset, uint64(len(data)))]
	if len(p) == 0 {
		return 0, fuse.Status(syscall.ENOSPC)
	}
	if status := f.claim(in.Fh, in.Pid, writesBack(in)); !status.Ok() {
		return 0, status
	}
	write := (*nbd.Client).WriteAt
	if isDurable(in) {
		write = (*nbd.Client).WriteDurablyAt
	}
	if writesBack(in) {
		f.buffered.await(span{in.Offset, uint64(len(p))})
	} else if f.mayMissCache(in) && !f.direct.begin(in.Unique, span{in.Offset, uint64(len(p))}) {
		f.direct.awaitWriteBacks()
	}
	return uint32(len(p)), f.node.do(in.Unique, func(c *nbd.Client) error {
		if writesBack(in) {
			return f.direct.writeBack(p, in.Offset, func(part []byte, off uint64) error { return write(c, part, int64(off)) })
		}
		return write(c, p, int64(in.Offset))
	})
}

// mayMissCache reports whether a write may leave a cached page with its old bytes.
func (f *file) mayMissCache(in *fuse.WriteIn) bool {
	return writesDirectly(in) || !writesBack(in) && f.refills.isExposed(span{in.Offset, uint64(in.Size)})
}

// isDurable reports whether a write needs FUA. The kernel sends no fsync after an asynchronous direct write.
func isDurable(in *fuse.WriteIn) bool { return in.Flags&syscall.O_DSYNC != 0 && writesDirectly(in) }

func (f *file) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.node.do(in.Unique, (*nbd.Client).Flush)
}

func isZeroing(in *fuse.FallocateIn) bool {
	mode := in.Mode &^ unix.FALLOC_FL_KEEP_SIZE
	return mode == unix.FALLOC_FL_PUNCH_HOLE || mode == unix.FALLOC_FL_ZERO_RANGE
}

// Fallocate zeroes a range. It cannot reserve space.
func (f *file) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if !isZeroing(in) {
		return fuse.ENOTSUP
	}
	length := f.within(in.Offset, in.Length)
	if in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 && uint64(length) < in.Length {
		return fuse.Status(syscall.ENOSPC)
	}
	if status := f.claim(in.Fh, in.Pid, false); !status.Ok() {
		return status
	}
	if !f.direct.begin(in.Unique, span{in.Offset, uint64(length)}) {
		f.direct.awaitWriteBacks()
	}
	return f.node.do(in.Unique, func(c *nbd.Client) error { return c.Zero(int64(in.Offset), length) })
}
