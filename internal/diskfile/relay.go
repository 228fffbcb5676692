package diskfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/platform/retry"
)

// The kernel's numbers for the requests that a relay tells apart.
const opOpen, opRead, opWrite, opRelease, opFsync, opInterrupt, opFallocate = 14, 15, 16, 18, 20, 36, 43

const (
	maxWrite = 1 << 20
	// maxBatch is how many requests are taken from the kernel before the node gets them, so that the two work side by side.
	maxBatch = 8
)

// A buffer holds any request or reply.
type buffer [maxWrite + 4096]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// relay carries the kernel's requests for one file. One thread passes small reads, small writes and syncs to the node and back in batches,
// and so wakes nobody else. Every other request gets a goroutine, in which the file may wait for the node.
// So does each that the pipeline has not answered when it ends. See journal/disk-at-a-path.md.
type relay struct {
	device     int     // of /dev/fuse; it never blocks, and stays open until the process ends
	file       mounted // keeps the device open
	node       *connection
	handles    *handles
	attributes *attributes
	pages      *pages
	root       *file
	protocol   *fuse.ProtocolServer

	mu       sync.Mutex
	pipeline *nbd.Pipeline     // nil unless connected
	passed   map[uint64][]byte // the requests that it has not answered, by the kernel's ID
}

// newRelay takes over the handles of the file's last server. It calls giveUp if they cannot be served.
func newRelay(ctx context.Context, m mounted, node Node, giveUp func()) (*relay, error) {
	handles, open, err := loadHandles(m.handles)
	if err != nil {
		return nil, err
	}
	attributes, err := loadAttributes(m.File, m.attributes)
	if err != nil {
		return nil, err
	}
	r := &relay{device: int(m.device.Fd()), file: m, handles: handles, attributes: attributes, pages: &pages{device: m.device}}
	r.pages.exist.Store(len(handles.rows) > 0)
	r.node = newConnection(ctx, m.File, r.setPipeline)
	root := &file{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), node: r.node, handles: handles, attributes: attributes, pin: newPin(m.File),
		point: m.point, size: m.Size, readOnly: m.ReadOnly,
		refused: func(cause error) { node.NoteRefusal(ctx, cause) },
		seek:    func(from int64, hole bool) (int64, error) { return node.Seek(ctx, m.Socket, from, hole) },
	}
	root.countOpens(open)
	r.root = root
	r.protocol = fuse.NewProtocolServer(root, &fuse.MountOptions{
		MaxWrite: maxWrite, MaxBackground: 64, DisableXAttrs: true, ExplicitDataCacheControl: true,
		ExtraCapabilities: fuse.CAP_ASYNC_DIO,
	})
	go r.node.maintain(ctx, open > 0, func() {
		if since := handles.usedSince(); since != 0 && node.TooOld(ctx, since) {
			giveUp()
		}
	}, func() {
		if !m.ReadOnly && !r.hasGuest() { // While nobody counted on the disk, its folder may have been replaced by an older copy.
			r.pages.dropUnused()
		}
	})
	go r.releaseKilled(ctx)
	return r, unix.SetNonblock(r.device, true)
}

func (r *relay) hasGuest() bool { return r.handles.usedSince() != 0 }

// releaseKilled lets killed processes die, whatever the node does.
func (r *relay) releaseKilled(ctx context.Context) {
	for retry.Sleep(ctx, watchEvery) {
		for id, request := range r.node.waiting.sweep(isKilled) {
			fail := func() { r.replyWith(id, nil, nbd.Errno(unix.EIO)) }
			if request.isStray() { // Reads are held from now on, so no page comes back before the node has made the change.
				r.pages.dropFailed(request.changes, fail)
			} else if request.operation != opOpen { // which fails by itself, and must not leave a handle that the kernel never got
				fail()
			}
		}
	}
}

// run returns when the file has been unmounted and its last user has closed it, or when it has been forced from its users.
func (r *relay) run() {
	defer r.root.pin.end()
	input := residentBuffer()
	for {
		fromKernel, fromNode := r.await()
		r.mu.Lock()
		var err error
		for count := 0; fromKernel && count < maxBatch && err == nil; count++ {
			err = r.take(input)
		}
		if r.pipeline != nil && (r.pipeline.Send() != nil || fromNode && r.pipeline.Receive(r.answer) != nil) {
			r.switchTo(nil)
		}
		r.mu.Unlock()
		if err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.ENOENT) { // the second is a request that was withdrawn
			return
		}
	}
}

// await returns once either side may have something. If the pipeline is closed meanwhile, that only costs a round.
func (r *relay) await() (fromKernel, fromNode bool) {
	sides := [2]unix.PollFd{{Fd: int32(r.device), Events: unix.POLLIN}, {Fd: -1}}
	r.mu.Lock()
	if r.pipeline != nil {
		sides[1] = r.pipeline.Awaited()
	}
	r.mu.Unlock()
	for ready := 0; ready <= 0; {
		ready, _ = unix.Poll(sides[:], -1) // a signal interrupts it
	}
	return sides[0].Revents != 0, sides[1].Revents != 0
}

// residentBuffer returns a buffer whose pages are all in memory. If the kernel must fault one in for a server that has just been killed,
// it fails the request that it was copying, and no successor gets that.
func residentBuffer() *buffer {
	b := new(buffer)
	if unix.Mlock(b[:]) != nil { // over the user's limit, only swapping can still take a page away
		for i := 0; i < len(b); i += 512 {
			b[i] = 1
		}
	}
	return b
}

// take reads one request. It needs r.mu.
func (r *relay) take(input *buffer) error {
	length, err := unix.Read(r.device, input[:])
	if length <= 0 {
		return cmp.Or(err, io.EOF)
	} else if r.pass(input[:length]) {
		return nil
	}
	if headerOf(input[:]).Opcode == opRelease { // It never waits, and a later open must not find the handle.
		r.serve(input[:length])
		return nil
	}
	request := buffers.Get().(*buffer)
	copy(request[:], input[:length])
	go func() {
		r.serve(request[:length])
		buffers.Put(request)
	}()
	return nil
}

// pass queues a request in the pipeline, if that can take it. It needs r.mu.
//
// It drops an interrupt, since no signal fails a request. go-fuse knows nothing of the pipeline's requests, and would have the kernel
// repeat the interrupt without pause.
func (r *relay) pass(request []byte) bool {
	start := unsafe.Pointer(unsafe.SliceData(request))
	header, read, write := (*fuse.InHeader)(start), (*fuse.ReadIn)(start), (*fuse.WriteIn)(start)
	fits := func(off uint64, length uint32, direct bool) bool {
		return length > 0 && length <= nbd.MaxPipelined && off+uint64(length) <= uint64(r.file.Size) && (!direct || isAligned(off, length))
	}
	if header.Opcode == opInterrupt {
		return true
	}
	// Stores to a mapping have already succeeded, so their write-back outlasts the thread that began it, which may be exiting.
	if header.Opcode != opWrite || !writesBack(write) {
		r.node.waiting.begin(header, changedBy(header), readBy(header))
	}
	switch {
	case header.Opcode == opRead && !readsDirectly(read):
		r.noteFill(readBy(header))
		r.root.refills.noteRead(readBy(header))
	case header.Opcode == opWrite && writesDirectly(write):
		r.root.refills.noteDirectWrite(changedBy(header))
	case header.Opcode == opWrite && !writesBack(write):
		r.noteFill(changedBy(header))
		r.root.buffered.begin(header.Unique, changedBy(header))
	}
	_, held := r.node.waiting.state(header.Unique)
	switch {
	case r.pipeline == nil || held:
		return false
	case header.Opcode == opRead && fits(read.Offset, read.Size, readsDirectly(read)):
		r.pipeline.QueueRead(header.Unique, read.Offset, read.Size)
	case header.Opcode == opWrite && fits(write.Offset, write.Size, writesDirectly(write)) && r.handles.wrote(write.Fh) && !writesBack(write):
		if r.root.mayMissCache(write) && !r.root.direct.begin(header.Unique, changedBy(header)) {
			return false
		}
		r.pipeline.QueueWrite(header.Unique, write.Offset, request[unsafe.Sizeof(*write):][:write.Size], isDurable(write))
	case header.Opcode == opFsync:
		r.pipeline.QueueFlush(header.Unique)
	default:
		return false
	}
	r.passed[header.Unique] = bytes.Clone(request)
	return true
}

func (r *relay) noteFill(s span) {
	r.pages.exist.Store(true)
	r.root.direct.noteFill(s)
}

// answer gives the kernel the node's reply. It needs r.mu.
func (r *relay) answer(id uint64, payload []byte, code nbd.Errno) {
	request := r.passed[id]
	delete(r.passed, id)
	if headerOf(request).Opcode != opWrite {
		r.node.waiting.end(id)
		r.replyWith(id, payload, code)
		return
	}
	write := (*fuse.WriteIn)(unsafe.Pointer(headerOf(request)))
	var written []byte
	if code == 0 {
		written = bytesOf(&fuse.WriteOut{Size: write.Size})
	}
	r.finishChange(&write.InHeader, fuse.Status(code), func() { r.replyWith(id, written, code) })
}

func headerOf(request []byte) *fuse.InHeader {
	return (*fuse.InHeader)(unsafe.Pointer(unsafe.SliceData(request)))
}

// changedBy returns the range that a request changes, which is empty for all but a write and a zeroing.
func changedBy(in *fuse.InHeader) span {
	switch write, zero := (*fuse.WriteIn)(unsafe.Pointer(in)), (*fuse.FallocateIn)(unsafe.Pointer(in)); {
	case in.Opcode == opWrite:
		return span{write.Offset, uint64(write.Size)}
	case in.Opcode == opFallocate && isZeroing(zero):
		return span{zero.Offset, zero.Length}
	}
	return span{}
}

// readBy returns the range whose pages a request fills, which is empty for all but a read through the kernel's cache.
func readBy(in *fuse.InHeader) span {
	if read := (*fuse.ReadIn)(unsafe.Pointer(in)); in.Opcode == opRead && !readsDirectly(read) {
		return span{read.Offset, uint64(read.Size)}
	}
	return span{}
}

// finishChange has a write or a zeroing answered, with the file's time and its cached pages up to date. It never waits, and keeps nothing of in.
func (r *relay) finishChange(in *fuse.InHeader, status fuse.Status, reply func()) {
	r.attributes.touch()
	changed, write := changedBy(in), (*fuse.WriteIn)(unsafe.Pointer(in))
	stray := r.node.waiting.end(in.Unique)
	direct := in.Opcode == opWrite && writesDirectly(write) || in.Opcode == opFallocate && status.Ok()
	pagesGo := direct && !stray && r.pages.exist.Load()
	missed := in.Opcode == opWrite && !direct && !writesBack(write) && r.root.refills.endWrite(changed)
	r.root.direct.end(in.Unique, pagesGo || missed && !stray)
	r.root.buffered.end(in.Unique)
	switch {
	case stray: // releaseKilled answers it, and has dropped its pages already
	case pagesGo:
		go func() { r.pages.drop(changed); reply() }()
	case status.Ok() && missed:
		writer := in.Pid
		r.pages.dropMissed(changed, reply, func() bool { return isKilled(writer) || r.pages.dropperWaitsForWriter(r.node.waiting.reads) })
	case status.Ok():
		reply()
	case in.Opcode == opWrite && writesBack(write): // The drop would wait for the write-back's end.
		reply()
		go r.pages.drop(changed)
	default:
		r.pages.dropFailed(changed, reply)
	}
}

func (r *relay) replyWith(id uint64, payload []byte, code nbd.Errno) {
	header := fuse.OutHeader{Status: -int32(code), Unique: id}
	header.Length = uint32(int(unsafe.Sizeof(header)) + len(payload))
	r.reply(bytesOf(&header), payload)
}

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// serve has the file answer a request, however long that takes.
func (r *relay) serve(request []byte) {
	reply := buffers.Get().(*buffer)
	defer buffers.Put(reply)
	header := headerOf(request)
	length, _ := r.protocol.HandleRequest([][]byte{request}, [][]byte{reply[:]})
	if changedBy(header).length > 0 {
		short := bytes.Clone(reply[:length])
		r.finishChange(header, fuse.Status(-(*fuse.OutHeader)(unsafe.Pointer(reply)).Status), func() { r.reply(short) })
		return
	}
	r.node.waiting.end(header.Unique)
	if length > 0 { // some requests have no reply
		r.reply(reply[:length])
	}
}

func (r *relay) reply(parts ...[]byte) {
	_, _ = unix.Writev(r.device, parts) // it fails only if nobody waits for the reply any more
}

// setPipeline takes a pipeline over, which may be nil, and closes the last.
func (r *relay) setPipeline(pipeline *nbd.Pipeline) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.switchTo(pipeline)
}

// switchTo needs r.mu.
func (r *relay) switchTo(pipeline *nbd.Pipeline) {
	if r.pipeline != nil {
		r.pipeline.Close()
	}
	for _, request := range r.passed {
		go r.serve(request)
	}
	r.pipeline, r.passed = pipeline, map[uint64][]byte{}
}
