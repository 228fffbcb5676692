package diskpath

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/disk/nbd"
	"swarmboot/test/must"
)

// request is the start of an NBD request.
type request struct{ Flags, Command uint16 }

var plainWrite, durableWrite, flush = request{0, 1}, request{1, 1}, request{0, 3}

// recordRequests plays a node for one connection. It reports each request before it answers.
func recordRequests(listener net.Listener, seen chan<- request) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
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
		seen <- header.Request
		send(uint32(0x67446698), uint32(0), header.Cookie)
	}
}

func TestEveryWayToSyncReachesTheNode(t *testing.T) {
	t.Parallel()
	socket, seen := filepath.Join(t.TempDir(), "s"), make(chan request, 4)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", socket)
	must.Pass(t, err)
	defer listener.Close()
	go recordRequests(listener, seen)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f := newFile(File{Size: 4096}, connect(ctx, nbd.URI("", socket), time.Minute))

	var first, second fuse.OpenOut
	f.Open(nil, &fuse.OpenIn{Flags: syscall.O_RDWR | syscall.O_DIRECT}, &first)
	f.Open(nil, &fuse.OpenIn{Flags: syscall.O_RDWR}, &second)
	if first != second || first.OpenFlags&fuse.FOPEN_DIRECT_IO == 0 {
		t.Errorf("both handles should be uncached, but are %+v and %+v", first, second)
	}
	for _, flags := range []uint32{0, syscall.O_DSYNC} {
		if n, status := f.Write(nil, &fuse.WriteIn{Fh: first.Fh, Offset: 4000, Flags: flags}, make([]byte, 512)); n != 96 || !status.Ok() {
			t.Fatalf("a write over the end gave %d, %v", n, status)
		}
	}
	f.Write(nil, &fuse.WriteIn{Flags: syscall.O_DSYNC | syscall.O_DIRECT}, make([]byte, 512)) // on a cached handle
	if status := f.Fsync(nil, new(fuse.FsyncIn)); !status.Ok() || len(seen) != 4 {
		t.Fatalf("fsync gave %v, after %d requests", status, len(seen))
	}
	for _, want := range []request{plainWrite, durableWrite, durableWrite, flush} {
		if got := <-seen; got != want {
			t.Errorf("the node got %+v, want %+v", got, want)
		}
	}
}
