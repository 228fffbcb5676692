package diskpath

import (
	"context"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// pages keeps what the kernel has cached of a file true to the disk. Mappings, sendfile and splice use that cache whatever the server asks for.
// A page is filled only under a lease, and all are dropped before that ends.
type pages struct {
	socket string
	lease  func() (recalled <-chan struct{}, end func(), _ error)
	isOpen func() bool

	mu  sync.Mutex
	end *func() // of the lease under which pages are filled, or nil
}

// fillsPage tells a read for the cache from a program's own, which names its owner.
func fillsPage(in *fuse.ReadIn) bool { return in.ReadFlags&fuse.READ_LOCKOWNER == 0 }

// writesBack tells the write of a mapped page from a program's own.
func writesBack(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_CACHE != 0 }

// cover comes before each read for the cache.
func (p *pages) cover() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.end != nil {
		return nil
	}
	recalled, end, err := p.lease()
	if err != nil {
		return err
	}
	p.end = &end
	go func() {
		defer end()
		<-recalled
		p.mu.Lock()
		current := p.end == &end
		if current {
			p.end = nil
		}
		p.mu.Unlock()
		if current && p.isOpen() { // a read that this lease has covered has its page locked, so the kernel waits for it and drops it too
			p.drop()
		}
	}()
	return nil
}

// endIfClosed needs no drop, since the next open does that.
func (p *pages) endIfClosed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.end != nil && !p.isOpen() {
		(*p.end)()
		p.end = nil
	}
}

const dropperName = "drop-pages"

// drop has another process open the file, which empties its cache. That waits, unkillably, for this server's answers. A thread of the
// server, or any process that had the FUSE connection open, would therefore wait for ever if the server was killed.
func (p *pages) drop() {
	if path, _ := FileOf(p.socket); path != "" { // a file that is unmounted is lost anyway
		dropper := exec.CommandContext(context.Background(), "/proc/self/exe")
		dropper.Args, dropper.Env = []string{dropperName}, []string{"FILE=" + path, "GOMAXPROCS=1"} // as an argument, the path would look like a guest's
		_ = dropper.Run()                                                                           // the writer goes on either way
	}
}

// Any program that can serve files can be their dropper, which then skips the rest of the program's start-up.
func init() {
	if len(os.Args) == 1 && os.Args[0] == dropperName {
		_, _ = syscall.Open(os.Getenv("FILE"), syscall.O_RDONLY, 0) // see drop
		syscall.Exit(0)
	}
}
