package diskfile

import (
	"errors"
	"os"
	"sync"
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
	node     *connection
	handles  *handles
	pages    *pages
	turns    *turns
	refused  func(cause error) // hears of a refused write before its caller does
	size     int64
	readOnly bool

	mu         sync.Mutex
	attributes fuse.Attr
	access     *os.File // a copy of attributes, for the server's successor
}

func newFile(f File, node *connection, handles *handles, refused func(error)) *file {
	attributes := fuse.Attr{
		Ino: fuse.FUSE_ROOT_ID, Size: uint64(f.Size), Blocks: uint64(f.Size / 512), Blksize: 4096, Nlink: 1,
		Mode: syscall.S_IFREG | 0o600, Owner: *fuse.CurrentOwner(),
	}
	if f.UID >= 0 {
		attributes.Uid = uint32(f.UID)
	}
	if f.GID >= 0 {
		attributes.Gid, attributes.Mode = uint32(f.GID), attributes.Mode|0o060
	}
	if f.ReadOnly {
		attributes.Mode &^= 0o222
	}
	now := time.Now()
	attributes.SetTimes(&now, &now, &now)
	return &file{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), node: node, handles: handles, refused: refused, turns: &turns{node: node, handles: handles},
		size: f.Size, readOnly: f.ReadOnly, attributes: attributes, pages: &pages{socket: f.Socket, handles: handles, due: make(chan struct{}, 1)},
	}
}

// inheritAttributes takes the attributes that an earlier server was given, and keeps later ones in the same place.
func (f *file) inheritAttributes(access *os.File) {
	f.access = access
	_, _ = access.ReadAt(bytesOf(&f.attributes), 0) // it is in memory, and empty until they change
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
	f.mu.Lock()
	defer f.mu.Unlock()
	if mode, set := in.GetMode(); set {
		f.attributes.Mode = syscall.S_IFREG | mode&0o777
	}
	if uid, set := in.GetUID(); set {
		f.attributes.Uid = uid
	}
	if gid, set := in.GetGID(); set {
		f.attributes.Gid = gid
	}
	out.Attr = f.attributes
	out.SetTimeout(time.Hour)
	if in.Valid == 0 {
		return fuse.OK
	}
	_, err := f.access.WriteAt(bytesOf(&f.attributes), 0)
	return fuse.ToStatus(err)
}

// StatFs gives the number of opens as that of files, for File.IsOpen.
func (f *file) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Blocks: uint64(f.size / 512), Files: uint64(f.node.opens.Load()), Bsize: 512, Frsize: 512, NameLen: unix.NAME_MAX}
	return fuse.OK
}

// Open returns once the node counts the disk as used. Reads and writes pass the page cache by, so that
// a write through a socket seldom has to wait until that is cleared.
func (f *file) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	access := uint8(in.Flags & syscall.O_ACCMODE)
	toWrite := access != syscall.O_RDONLY
	if f.readOnly && toWrite {
		return fuse.EROFS
	}
	out.OpenFlags = fuse.FOPEN_NOFLUSH | fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES
	out.Fh = in.Unique &^ resent
	if toWrite {
		if status := f.turns.begin(in.Unique); !status.Ok() {
			return status
		}
	}
	status := f.addHandle(out.Fh, userOf(in.Pid), access)
	if status.Ok() && toWrite {
		f.turns.await()
	}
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
			f.node.countOpens(1)
		}
		if !errors.Is(err, errOtherWriter) {
			return fuse.ToStatus(err)
		} else if late {
			return fuse.EPERM
		}
	}
}

func (f *file) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	couldWrite := f.handles.mayWrite()
	removed := f.handles.release(in.Fh)
	if removed {
		f.node.countOpens(-1)
		go f.pages.giveUpIfClosed()
	}
	if removed && couldWrite {
		go f.turns.end()
	}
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
	p := buffer[:f.within(in.Offset, uint64(in.Size))]
	return fuse.ReadResultData(p), f.node.do(in.Unique, func(c *nbd.Client) error {
		if fillsPage(in) {
			if err := f.pages.cover(); err != nil {
				return err
			}
		}
		return c.ReadAt(p, int64(in.Offset))
	})
}

func (f *file) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (_ uint32, result fuse.Status) {
	defer func() {
		if writesBack(in) && !result.Ok() { // the page has bytes that the disk lacks
			f.pages.giveUp()
		}
	}()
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
	return uint32(len(p)), f.node.do(in.Unique, func(c *nbd.Client) error { return write(c, p, int64(in.Offset)) })
}

// isDurable reports whether a write needs FUA. The kernel sends no fsync after a write that passes the page cache by.
func isDurable(in *fuse.WriteIn) bool { return in.Flags&syscall.O_DSYNC != 0 }

func (f *file) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.node.do(in.Unique, (*nbd.Client).Flush)
}

// Fallocate zeroes a range. It cannot reserve space.
func (f *file) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	mode, length := in.Mode&^unix.FALLOC_FL_KEEP_SIZE, f.within(in.Offset, in.Length)
	if mode != unix.FALLOC_FL_PUNCH_HOLE && mode != unix.FALLOC_FL_ZERO_RANGE {
		return fuse.ENOTSUP
	}
	if mode == in.Mode && uint64(length) < in.Length {
		return fuse.Status(syscall.ENOSPC)
	}
	if status := f.claim(in.Fh, in.Pid, false); !status.Ok() {
		return status
	}
	return f.node.do(in.Unique, func(c *nbd.Client) error { return c.Zero(int64(in.Offset), length) })
}
