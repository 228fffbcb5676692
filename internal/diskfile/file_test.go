package diskfile

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/test/must"
)

// request is the start of an NBD request.
type request struct{ Flags, Command uint16 }

var plainWrite, durableWrite, goodbye, flush = request{0, 1}, request{1, 1}, request{0, 2}, request{0, 3}

// recordRequests plays a node for one connection. It reports each request before it answers, and hangs up at one that is in fatal.
func recordRequests(conn net.Conn, seen chan<- request, fatal ...request) {
	defer conn.Close()
	send := func(values ...any) {
		for _, value := range values {
			_ = binary.Write(conn, binary.BigEndian, value) // the client then fails
		}
	}
	const optionReply, optGo, canFlushAndFUA = uint64(0x3e889045565a9), uint32(7), uint16(0b1101)
	send([]byte("NBDMAGICIHAVEOPT"), uint16(1))
	_, _ = io.CopyN(io.Discard, conn, 4+16+6) // the client's flags, and its option with an empty name
	send(optionReply, optGo, uint32(3), uint32(12), uint16(0), uint64(4096), canFlushAndFUA, optionReply, optGo, uint32(1), uint32(0))
	for {
		var header struct {
			Magic          uint32
			Request        request
			Cookie, Offset uint64
			Length         uint32
		}
		if binary.Read(conn, binary.BigEndian, &header) != nil {
			return
		}
		_, _ = io.CopyN(io.Discard, conn, int64(header.Length)) // only writes have one here
		if header.Request == goodbye || slices.Contains(fatal, header.Request) {
			return
		}
		seen <- header.Request
		send(uint32(0x67446698), uint32(0), header.Cookie)
	}
}

// playNode records the requests of a file's client, and those of its pipeline, which breaks at one that is in fatal.
func playNode(t *testing.T, fatal ...request) (socket string, ofClient, ofPipeline chan request) {
	socket, ofClient, ofPipeline = filepath.Join(t.TempDir(), "s"), make(chan request, 4), make(chan request, 4)
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "unix", socket))
	t.Cleanup(func() { listener.Close() })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			go recordRequests(conn, ofClient)
		}
		if conn, err := listener.Accept(); err == nil {
			recordRequests(conn, ofPipeline, fatal...)
		}
	}()
	return socket, ofClient, ofPipeline
}

func relayOn(t *testing.T, f File, device int) *relay {
	return must.Get(newRelay(t.Context(), mounted{f, os.NewFile(uintptr(device), "device"), must.Get(newTable()), must.Get(newTable()), nil}, nil, nil))
}

func TestARequestOutlivesThePipeline(t *testing.T) {
	t.Parallel()
	socket, ofClient, ofPipeline := playNode(t, plainWrite)
	ends := must.Get(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0))
	kernel := os.NewFile(uintptr(ends[0]), "kernel")
	defer kernel.Close()
	go relayOn(t, File{Socket: socket, Size: 4096, DelaySeconds: 600}, ends[1]).run()
	call := func(parts ...[]byte) (reply struct {
		fuse.OutHeader
		fuse.WriteOut
	}) {
		must.Get(kernel.Write(slices.Concat(parts...)))
		must.Get(kernel.Read(bytesOf(&reply)))
		if reply.Status != 0 || reply.Unique != 7 {
			t.Fatalf("the kernel got %+v", reply)
		}
		return reply
	}
	header := func(operation uint32) fuse.InHeader {
		return fuse.InHeader{Opcode: operation, Unique: 7, NodeId: fuse.FUSE_ROOT_ID}
	}
	write := func(flags uint32) {
		if got := call(bytesOf(&fuse.WriteIn{InHeader: header(opWrite), Fh: 7, Size: 512, Flags: flags, WriteFlags: fuse.WRITE_LOCKOWNER}), make([]byte, 512)); got.Size != 512 {
			t.Errorf("%d bytes were written", got.Size)
		}
	}
	const opInit = 26
	call(bytesOf(&fuse.InitIn{InHeader: header(opInit), Major: 7, Minor: 38}))
	call(bytesOf(&fuse.OpenIn{InHeader: header(opOpen)}))
	write(0) // a handle's first write makes it the writer's, and never takes the pipeline
	<-ofClient
	write(syscall.O_DIRECT | syscall.O_DSYNC)
	call(bytesOf(&fuse.FsyncIn{InHeader: header(opFsync)}))
	write(0)
	if len(ofPipeline) != 2 || <-ofPipeline != durableWrite || <-ofPipeline != flush || len(ofClient) != 1 || <-ofClient != plainWrite {
		t.Error("want a durable write and a flush on the pipeline, and the write that broke it on the other connection")
	}
}

func TestEveryWayToSyncReachesTheNode(t *testing.T) {
	t.Parallel()
	socket, seen, _ := playNode(t)
	node := newConnection(t.Context(), File{Socket: socket, DelaySeconds: 60}, new(relay).setPipeline)
	go node.maintain(t.Context(), false, nil, func() {})
	f := &file{size: 4096, node: node, pin: new(pin), handles: &handles{table: must.Get(newTable())}}

	var first, second fuse.OpenOut
	f.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{Unique: 1}, Flags: syscall.O_RDWR}, &first)
	f.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{Unique: 2}, Flags: syscall.O_RDWR | syscall.O_DIRECT}, &second)
	if first.OpenFlags != second.OpenFlags || first.OpenFlags&(fuse.FOPEN_DIRECT_IO|fuse.FOPEN_KEEP_CACHE) != fuse.FOPEN_KEEP_CACHE {
		t.Errorf("both handles should keep and use the cache, but are %+v and %+v", first, second)
	}
	for _, flags := range []uint32{0, syscall.O_DSYNC} {
		if n, status := f.Write(nil, &fuse.WriteIn{Fh: first.Fh, Offset: 3584, Size: 1024, Flags: flags, WriteFlags: fuse.WRITE_LOCKOWNER}, make([]byte, 1024)); n != 512 || !status.Ok() {
			t.Fatalf("a write over the end gave %d, %v", n, status)
		}
	}
	f.Write(nil, &fuse.WriteIn{Fh: second.Fh, Flags: syscall.O_DSYNC | syscall.O_DIRECT, WriteFlags: fuse.WRITE_LOCKOWNER}, make([]byte, 512))
	if status := f.Fsync(nil, new(fuse.FsyncIn)); !status.Ok() || len(seen) != 4 {
		t.Fatalf("fsync gave %v, after %d requests", status, len(seen))
	}
	for _, want := range []request{plainWrite, durableWrite, durableWrite, flush} {
		if got := <-seen; got != want {
			t.Errorf("the node got %+v, want %+v", got, want)
		}
	}
}

func TestAnInterruptGetsNoReply(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ends := must.Get(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0))
		defer syscall.Close(ends[0])
		must.Get(syscall.Write(ends[0], bytesOf(&fuse.InterruptIn{InHeader: fuse.InHeader{Opcode: opInterrupt, Unique: 9}, Unique: 8})))
		must.Do(relayOn(t, File{Size: 4096}, ends[1]).take(new(buffer)))
		synctest.Wait()
		var reply fuse.OutHeader
		if length, _ := syscall.Read(ends[0], bytesOf(&reply)); length > 0 {
			t.Errorf("the kernel got %+v, and repeats an interrupt at once after EAGAIN", reply)
		}
	})
}
