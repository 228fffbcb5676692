package sharefs

import (
	"context"
	"errors"
	"io"
	"log"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// The kernel's numbers for the requests that a server tells apart.
const (
	opLookup, opForget, opGetAttr, opOpen, opRead, opStatFS, opRelease, opFsync, opInit = 1, 2, 3, 14, 15, 17, 18, 20, 26
	opOpenDir, opReadDir, opReleaseDir, opInterrupt, opBatchForget                      = 27, 28, 29, 36, 42
	opSetAttr, opSymlink, opMknod, opMkdir, opUnlink, opRmdir, opRename, opLink         = 4, 6, 8, 9, 10, 11, 12, 13
	opWrite, opCreate, opFallocate, opGetXAttr, opRemoveXAttr                           = 16, 35, 43, 22, 24
	opGetLock, opSetLock, opAwaitLock                                                   = 31, 32, 33
)

const (
	// MaxRead is the longest read, which the mount's options must state.
	MaxRead = 1 << 20
	// maxBackground is how many reads ahead the kernel has under way, for all of the guests.
	maxBackground = 256
	watchEvery    = 200 * time.Millisecond
)

// Source has the files' bytes. thread is the reader's ID, or 0 if that is out of sight.
type Source interface {
	// Lend calls use with a range's bytes, if they are at hand.
	Lend(thread int, off, length int64, use func(parts [][]byte)) bool
	// ReadAt fills p, however long that takes. It fails only once ctx has ended.
	ReadAt(ctx context.Context, thread int, p []byte, off int64) error
}

// Server answers one mount's requests.
type Server struct {
	mount    Mount
	device   *os.File // over mount.Device
	table    *table
	folder   *folder
	protocol *fuse.ProtocolServer
	source   Source
	inSight  bool // the PIDs in requests are those of this process's namespace

	free     chan int // slots
	requests sync.WaitGroup
	unmap    func()
}

// NewServer takes a mount over, unless it fails.
func NewServer(m Mount, shown Folder, source Source) (*Server, error) {
	t, unmap, err := m.mapTable()
	if err != nil {
		return nil, err
	} else if err := unix.SetNonblock(m.Device, true); err != nil {
		unmap()
		return nil, err
	}
	s := &Server{
		mount: m, device: os.NewFile(uintptr(m.Device), "/dev/fuse"), table: t, unmap: unmap, source: source, free: make(chan int, slots),
		inSight: t.namespace == process.Namespace() && process.ProcIsOurs(),
	}
	s.folder = &folder{fuse.NewDefaultRawFileSystem(), shown, s.argumentsOf}
	s.protocol = fuse.NewProtocolServer(s.folder, &fuse.MountOptions{
		MaxWrite: MaxRead, MaxBackground: maxBackground, ExplicitDataCacheControl: true, EnableLocks: true, Logger: log.New(io.Discard, "", 0),
		ExtraCapabilities: fuse.CAP_ASYNC_DIO, DisabledCapabilities: fuse.CAP_READDIRPLUS | fuse.CAP_PASSTHROUGH | fuse.CAP_ALLOW_IDMAP,
	})
	return s, nil
}

// Mount returns the descriptors, which last until Close.
func (s *Server) Mount() Mount { return s.mount }

// Close follows Run.
func (s *Server) Close() {
	s.unmap()
	_, _ = s.device.Close(), unix.Close(s.mount.Table) // the descriptors go even with an error
}

// Run serves until ctx ends, or the folder has been unmounted and its last file closed. What it has not answered is left for the next server.
func (s *Server) Run(ctx context.Context) {
	defer s.requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = s.device.SetReadDeadline(time.Now()) })() // the device is pollable
	for slot := range slots {
		if s.header(slot).Unique == 0 {
			s.free <- slot
		} else {
			s.serve(ctx, slot)
		}
	}
	device, err := s.device.SyscallConn()
	rest := make([]byte, MaxRead+8192) // The kernel wants room for the longest write, but touches it only for one.
	for err == nil {
		select {
		case <-ctx.Done():
			return
		case slot := <-s.free:
			err = s.take(device, slot, rest)
			if err == nil {
				s.serve(ctx, slot)
			}
		}
	}
}

func (s *Server) header(slot int) *fuse.InHeader {
	return (*fuse.InHeader)(unsafe.Pointer(&s.table.requests[slot]))
}

// take waits for a request. The kernel fails one if it must bring in the slot's page for a process that has just been killed.
func (s *Server) take(device syscall.RawConn, slot int, rest []byte) (err error) {
	into := [][]byte{s.table.requests[slot][:], rest}
	closed := device.Read(func(fd uintptr) (done bool) {
		for again := true; again; again = errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINTR) { // the first was withdrawn
			s.header(slot).Unique = 0 // which brings the page in
			_, err = unix.Readv(int(fd), into)
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return errors.Join(err, closed)
}

// request is a slot's copy, since the mount's holders can write to the table.
type request struct {
	bytes [slotSize]byte
	slot  int
}

func (r *request) read() *fuse.ReadIn { return (*fuse.ReadIn)(unsafe.Pointer(&r.bytes)) }

// serve answers a request, or starts to. It never waits.
func (s *Server) serve(ctx context.Context, slot int) {
	r := &request{s.table.requests[slot], slot}
	switch r.read().Opcode {
	case opRead:
		s.serveRead(ctx, r)
	case opOpen: // Another process's command line may have to be swapped in.
		s.requests.Go(func() {
			if s.delegate(r) {
				s.table.opens.Add(1)
			}
		})
	case opRelease:
		if s.reply(r, 0) {
			s.table.opens.Add(-1)
		}
	case opInit, opLookup, opGetAttr, opStatFS, opOpenDir, opReadDir, opGetXAttr:
		s.delegate(r)
	case opReleaseDir, opFsync, opSetLock, opAwaitLock:
		s.reply(r, 0)
	case opGetLock:
		s.reply(r, 0, bytesOf(&fuse.LkOut{Lk: fuse.FileLock{Typ: unix.F_UNLCK}}))
	case opForget, opBatchForget, opInterrupt: // These get no reply. No signal fails a read, as none would on a disk.
		s.release(r)
	case opSetAttr, opSymlink, opMknod, opMkdir, opUnlink, opRmdir, opRename, opLink, opWrite, opCreate, opFallocate, opRemoveXAttr:
		s.reply(r, unix.EROFS)
	default:
		s.reply(r, unix.ENOSYS)
	}
}

// delegate has the folder answer, and reports whether the kernel has taken that as a success.
func (s *Server) delegate(r *request) bool {
	in := r.read()
	if in.Length > slotSize || in.Length <= uint32(unsafe.Sizeof(in.InHeader)) && in.Opcode != opStatFS {
		s.reply(r, unix.ENAMETOOLONG)
		return false
	}
	var reply [8192]byte
	if in.Opcode == opReadDir {
		in.Size = min(in.Size, 4096)
	}
	length, _ := s.protocol.HandleRequest([][]byte{r.bytes[:in.Length]}, [][]byte{reply[:]}) // a failure leaves no header
	header := (*fuse.OutHeader)(unsafe.Pointer(&reply))
	if length == 0 {
		s.reply(r, unix.EIO)
		return false
	}
	return s.reply(r, unix.Errno(-header.Status), reply[unsafe.Sizeof(*header):length]) && header.Status == 0
}

func (s *Server) serveRead(ctx context.Context, r *request) {
	in := r.read()
	file, found := s.folder.file(in.NodeId)
	if !found { // An empty answer would fill the pages with zeros.
		s.reply(r, unix.ESTALE)
		return
	}
	start := int64(min(in.Offset, uint64(file.Size)))
	off, length, thread := file.Offset+start, min(int64(in.Size), file.Size-start, MaxRead), s.visible(in.Pid)
	if length == 0 {
		s.reply(r, 0)
	} else if !s.source.Lend(thread, off, length, func(parts [][]byte) { s.reply(r, 0, parts...) }) {
		s.requests.Go(func() { s.awaitRead(ctx, r, thread, off, length) })
	}
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// awaitRead gives up for a killed thread, which cannot die before its read is answered. Whoever else waits for those pages asks again.
func (s *Server) awaitRead(serving context.Context, r *request, thread int, off, length int64) {
	ctx, cancel := context.WithCancel(serving)
	defer cancel()
	defer time.AfterFunc(watchEvery, func() {
		for waits := true; waits; {
			waits = !process.IsKilled(thread) && retry.Sleep(ctx, watchEvery)
		}
		cancel()
	}).Stop()
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	if int64(len(*buffer)) < length {
		*buffer = make([]byte, length)
	}
	if p := (*buffer)[:length]; s.source.ReadAt(ctx, thread, p, off) == nil {
		s.reply(r, 0, p)
	} else if serving.Err() == nil {
		s.reply(r, unix.EINTR)
	}
}

// visible returns a thread's ID as this process knows it, or 0.
func (s *Server) visible(thread uint32) int {
	if s.inSight {
		return int(thread)
	}
	return 0
}

// reply reports whether the kernel was still waiting for it.
func (s *Server) reply(r *request, code unix.Errno, payload ...[]byte) bool {
	header := fuse.OutHeader{Status: -int32(code), Unique: r.read().Unique}
	header.Length = uint32(unsafe.Sizeof(header))
	for _, part := range payload {
		header.Length += uint32(len(part))
		bringIn(part)
	}
	_, err := unix.Writev(s.mount.Device, append([][]byte{bytesOf(&header)}, payload...))
	s.release(r)
	return err == nil
}

// bringIn touches each page, for the reason that take gives. Pages of zeros may never have been mapped.
func bringIn(p []byte) {
	var sum byte
	for i := 0; i < len(p); i += 4096 {
		sum += p[i]
	}
	if len(p) > 0 {
		sum += p[len(p)-1]
	}
	runtime.KeepAlive(sum)
}

func (s *Server) release(r *request) {
	s.header(r.slot).Unique = 0
	s.free <- r.slot
}
