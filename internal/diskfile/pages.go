package diskfile

import (
	"context"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/platform/process"
)

// pages are what the kernel has cached of a file. The kernel keeps them true to the disk, except in five cases, in which they are dropped:
//
//   - A page is read while an asynchronous direct write to it is under way. Linux 6.1 and 6.12 drop pages only before such a write.
//   - A page is read while a buffered write to it is under way, after a direct one has dropped it; see [refills].
//   - A range is zeroed. The kernel clears its pages only afterwards, and [directWrites] must see them filled again.
//   - A change has failed, or its program was killed. The page may then have bytes that the disk lacks, or lack some that the disk has.
//   - The disk may have been restored from a copy while the file was closed.
type pages struct {
	device *os.File
	// exist is set before the node gets any request that fills a page. A guest that uses only O_DIRECT never sets it, and needs no drop.
	exist atomic.Bool

	mu      sync.Mutex              // is held throughout a drop
	dropper atomic.Pointer[dropper] // nil until it is needed
	latest  atomic.Pointer[span]    // what it has last been told to drop
}

// The kernel names a lock's owner only in the requests that pass its cache by.
func readsDirectly(in *fuse.ReadIn) bool   { return in.ReadFlags&fuse.READ_LOCKOWNER != 0 }
func writesDirectly(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 }

// writesBack tells the write of a mapped page from a program's own.
func writesBack(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_CACHE != 0 }

// span is a range of a file's bytes.
type span struct{ off, length uint64 }

// dropNotice has the kernel drop a range's pages. A length of 0 stands for all of them.
type dropNotice struct {
	fuse.OutHeader
	fuse.NotifyInvalInodeOut
}

func newDropNotice(s span) []byte {
	const notifyInvalidate = 2
	return bytesOf(&dropNotice{
		fuse.OutHeader{Length: uint32(unsafe.Sizeof(dropNotice{})), Status: notifyInvalidate},
		fuse.NotifyInvalInodeOut{Ino: fuse.FUSE_ROOT_ID, Off: int64(s.off), Length: int64(s.length)},
	})
}

// dropUnused drops all pages of a file that nobody has open. That cannot wait, since none is being read or written.
func (p *pages) dropUnused() {
	if p.exist.Swap(false) {
		_, _ = p.device.Write(newDropNotice(span{})) // it fails only once the file has gone
	}
}

// drop returns once the pages of a range have gone, whatever becomes of the processes that it needs.
func (p *pages) drop(s span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest.Store(&s)
	for ; ; time.Sleep(watchEvery) {
		d := p.dropper.Load()
		if d == nil {
			d, _ = startDropper(p.device) // the next round tries again
			p.dropper.Store(d)
		}
		if d != nil && d.pass(newDropNotice(s)) == nil {
			return
		}
		p.dropper.Store(nil)
	}
}

// dropperWaitsForWriter reports whether the dropper sleeps on a page that no read has locked, and does not merely lack a processor.
// It may be at an earlier drop than the caller's.
func (p *pages) dropperWaitsForWriter(isRead func(span) bool) bool {
	d := p.dropper.Load()
	if d == nil || isRead(*p.latest.Load()) {
		return false
	}
	stat, _ := process.Stat(d.process.Process.Pid) // one that is out of sight must not hold a writer for ever
	return stat.State == "D" || stat.Comm != dropperName
}

// dropMissed drops the pages that may have missed a buffered write, and then has that answered. It never waits.
// If the writer had no copy of a page, it holds that locked until the answer, and the page has missed nothing. The drop then waits for the writer.
func (p *pages) dropMissed(s span, reply func(), cannotWait func() bool) {
	dropped := make(chan struct{})
	go func() { p.drop(s); close(dropped) }()
	go func() {
		defer reply()
		for {
			select {
			case <-dropped:
				return
			case <-time.After(failurePatience):
			}
			if cannotWait() {
				return
			}
		}
	}()
}

// failurePatience is how long a failed change's answer waits for its drop.
const failurePatience = 200 * time.Millisecond

// dropFailed drops the pages of a failed change, and then has that answered. It never waits.
// Until the answer, the kernel lets no buffered write begin. A page that went during one could come back with its old bytes.
//
// The answer cannot always wait. The writer keeps a page locked if it had no copy of it and filled only a part,
// and a killed program must be able to die while a read of its pages waits for the node.
func (p *pages) dropFailed(s span, reply func()) {
	if !p.exist.Load() {
		reply()
		return
	}
	reply = sync.OnceFunc(reply)
	time.AfterFunc(failurePatience, reply)
	go func() { p.drop(s); reply() }()
}

// dropper is a process that passes notices to the kernel, and ends with the server. The kernel makes it wait, unkillably, for the
// server's answer to any read of the range. A thread of the server would wait for ever if the server was killed, and keep its successor out.
type dropper struct {
	process *exec.Cmd
	notices io.Writer
	done    io.Reader // gives a byte once it has its name, and one for each notice
}

const dropperName = "drop-pages"

// startDropper returns once the process has its name. Until then [pages.dropperWaitsForWriter] would take it for one that is out of sight.
func startDropper(device *os.File) (_ *dropper, err error) {
	d := &dropper{process: exec.CommandContext(context.Background(), "/proc/self/exe")}
	d.process.Args, d.process.Env, d.process.ExtraFiles = []string{dropperName}, []string{"GOMAXPROCS=1"}, []*os.File{device}
	d.notices, err = d.process.StdinPipe()
	if err != nil {
		return nil, err
	}
	d.done, err = d.process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := d.process.Start(); err != nil {
		return nil, err
	}
	if err := d.pass(nil); err != nil {
		return nil, err
	}
	return d, nil
}

// pass fails only if the dropper has ended.
func (d *dropper) pass(notice []byte) error {
	_, err := d.notices.Write(notice)
	if err == nil {
		_, err = d.done.Read(make([]byte, 1))
	}
	if err != nil {
		_ = d.process.Wait() // it was killed
	}
	return err
}

// Any program that can serve files can be their dropper, which then skips the rest of the program's start-up.
func init() {
	if len(os.Args) != 1 || os.Args[0] != dropperName {
		return
	}
	takeName(dropperName)
	for notice := bytesOf(new(dropNotice)); ; {
		_, _ = os.Stdout.Write(notice[:1]) // the next read shows that the server has gone
		if _, err := io.ReadFull(os.Stdin, notice); err != nil {
			syscall.Exit(0)
		}
		_, _ = syscall.Write(firstDescriptor(0), notice) // it fails only once the file has gone
	}
}
