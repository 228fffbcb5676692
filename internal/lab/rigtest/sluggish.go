package rigtest

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
)

// Sluggish returns another URI for a disk. Its clients take their replies in fits and starts, so the node finds their sockets full.
func Sluggish(t *testing.T, uri string) string {
	t.Helper()
	return InFits(t, uri, 8<<20, func() { time.Sleep(rand.N(200 * time.Millisecond)) })
}

// InFits returns another URI for a disk. Its clients take up to most bytes of their replies at a time, and then wait for pause.
func InFits(t *testing.T, uri string, most int64, pause func()) string {
	t.Helper()
	export, socket, err := nbd.ParseURI(uri)
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "slow") // a test's own folder may be too long for a socket
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	listener, err := net.Listen("unix", filepath.Join(dir, "nbd"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayInFits(client, socket, most, pause)
		}
	}()
	return nbd.URI(export, listener.Addr().String())
}

func relayInFits(client net.Conn, socket string, most int64, pause func()) {
	defer client.Close()
	node, err := net.Dial("unix", socket)
	if err != nil {
		return
	}
	defer node.Close()
	go func() {
		_, _ = io.Copy(node, client) // the client sees any error as a broken connection
		node.Close()
	}()
	for err == nil {
		_, err = io.CopyN(client, node, rand.Int64N(most))
		pause()
	}
}
