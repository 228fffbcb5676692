package diskfile

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// pages keeps what the kernel has cached of a file true to the disk. Mappings, sendfile and splice use that cache whatever the server asks for.
// A page is filled only under a lease, and all are dropped before that is released.
type pages struct {
	socket  string
	mount   uint64
	device  string
	handles *handles
	lease   func(nodeapi.Lease) (recalled <-chan struct{}, hangUp func(), _ error)
	due     chan struct{} // asks settle for a round

	mu     sync.Mutex
	number int64  // of the last lease
	hangUp func() // on the lease under which pages are filled, or nil
}

// fillsPage tells a read for the cache from a program's own, which names its owner.
func fillsPage(in *fuse.ReadIn) bool { return in.ReadFlags&fuse.READ_LOCKOWNER == 0 }

// writesBack tells the write of a mapped page from a program's own.
func writesBack(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_CACHE != 0 }

// next names a lease. Its number is the host's uptime, which also rises from one server to the next. It needs p.mu.
func (p *pages) next() nodeapi.Lease {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every kernel has this clock
	p.number = max(p.number+1, now.Nano())
	return nodeapi.Lease{Socket: p.socket, Mount: p.mount, Device: p.device, Number: p.number}
}

// cover comes before each read for the cache.
func (p *pages) cover() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hangUp != nil {
		return nil
	}
	recalled, hangUp, err := p.lease(p.next())
	if err != nil {
		hangUp()
		p.giveUp() // the node may have granted it all the same
		return err
	}
	retired := make(chan struct{})
	p.hangUp = func() { close(retired); hangUp() }
	go func() {
		select {
		case <-recalled:
			p.giveUp()
		case <-retired:
		}
	}()
	return nil
}

// retire fills no more pages under the present lease, which stays in force until a release. It needs p.mu.
func (p *pages) retire() {
	if p.hangUp != nil {
		p.hangUp()
		p.hangUp = nil
	}
}

// giveUp has the pages dropped, and the leases released. It never waits.
func (p *pages) giveUp() {
	select {
	case p.due <- struct{}{}:
	default:
	}
}

func (p *pages) giveUpIfClosed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hangUp != nil && p.isClosed() {
		p.giveUp()
	}
}

// isClosed reports whether the pages need no drop, since the next open does that.
func (p *pages) isClosed() bool { return !p.handles.anyOpen() }

// releaseEvery is how often the last release is repeated, since a copy of the node's folder can bring its leases back.
const releaseEvery = 2 * time.Second

// settle does what giveUp asks for, and repeats it until it succeeds.
// A read that a retired lease has covered has its page locked, so the kernel waits for it and drops it too.
func (p *pages) settle(ctx context.Context, node Node) {
	var last nodeapi.Lease
	var repeat <-chan time.Time
	for {
		select {
		case <-p.due:
		case <-repeat:
			_ = node.Release(ctx, last) // the next one tries again
			continue
		case <-ctx.Done():
			return
		}
		p.mu.Lock()
		p.retire()
		last, repeat = p.next(), time.Tick(releaseEvery)
		p.mu.Unlock()
		for !p.isClosed() && p.drop() != nil {
			if !retry.Sleep(ctx, watchEvery) {
				return
			}
		}
		for again := true; again; {
			again = node.Release(ctx, last) != nil && retry.Sleep(ctx, watchEvery)
		}
	}
}

const dropperName = "drop-pages"

// drop has another process open the file, which empties its cache. That waits, unkillably, for this server's answers. A thread of the
// server, or any process that had the FUSE connection open, would therefore wait for ever if the server was killed.
func (p *pages) drop() error {
	all, err := mounts()
	own := slices.IndexFunc(all, func(mount *mountinfo.Info) bool { return deviceOf(mount) == p.device }) // the disk may have other files
	if own < 0 {
		return cmp.Or(err, os.ErrNotExist)
	}
	dropper := exec.CommandContext(context.Background(), "/proc/self/exe")
	dropper.Args = []string{dropperName} // as an argument, the path would look like a guest's
	dropper.Env = []string{"FILE=" + all[own].Mountpoint, "DEVICE=" + p.device, "GOMAXPROCS=1"}
	return dropper.Run()
}

// Any program that can serve files can be their dropper, which then skips the rest of the program's start-up.
func init() {
	if len(os.Args) == 1 && os.Args[0] == dropperName {
		var opened syscall.Stat_t
		file, err := syscall.Open(os.Getenv("FILE"), syscall.O_RDONLY|syscall.O_NONBLOCK, 0) // see drop
		if err != nil || syscall.Fstat(file, &opened) != nil {
			syscall.Exit(1)
		}
		if fmt.Sprint(unix.Major(opened.Dev), ":", unix.Minor(opened.Dev)) != os.Getenv("DEVICE") { // another mount covers the path
			syscall.Exit(1)
		}
		syscall.Exit(0)
	}
}
