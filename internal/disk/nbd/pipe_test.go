package nbd

import (
	"bytes"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

func TestHeadersThatASocketStillHoldsNeverChange(t *testing.T) {
	const unread, size = 10, 64
	ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(ends[0])
	client := os.NewFile(uintptr(ends[1]), "client")
	defer client.Close()
	var p pipe
	if !p.ready() {
		t.Fatal("there is no pipe")
	}
	defer p.close()
	defer p.dropHeaders()
	headers, got := randomBytes(1, 3*headerRoom), make([]byte, size)
	for at := 0; at < len(headers); at += size {
		header := bytes.Clone(headers[at:][:size])
		if sent := p.send(ends[0], []unix.Iovec{vectorOf(p.keep(header))}); sent != size {
			t.Fatalf("the socket took %d bytes", sent)
		}
		clear(header)
		if at%(unread*size) == 0 {
			p.keep(make([]byte, headerRoom-size)) // This would overwrite the unread headers if their room were reused.
		}
		if oldest := at - unread*size; oldest >= 0 {
			must.Get(io.ReadFull(client, got))
			if !bytes.Equal(got, headers[oldest:][:size]) {
				t.Fatalf("the header at %d changed", oldest)
			}
		}
	}
}
