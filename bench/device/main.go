// Command device turns a file into one that reads like a disk: each read waits for its turn at a fixed rate, and then for a latency.
// It mounts FOLDER/disk, for a loop device with direct I/O, and ends when that folder is unmounted.
//
//	device [-latency 1ms] [-rate MB] FILE FOLDER
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// disk takes writes at the file's own speed.
type disk struct {
	fs.Inode
	file    *os.File
	size    uint64
	latency time.Duration
	rate    int // MB a second

	mu   sync.Mutex
	free time.Time // when the reads so far have had their turns
}

func (d *disk) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, d.size
	return 0
}

func (d *disk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) { return nil, 0, 0 }

func (d *disk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

func (d *disk) Read(_ context.Context, _ fs.FileHandle, to []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	d.mu.Lock()
	d.free = time.Now().Add(max(0, time.Until(d.free)) + time.Duration(len(to)*1000/d.rate))
	due := d.free.Add(d.latency)
	d.mu.Unlock()
	n, err := d.file.ReadAt(to, offset)
	for time.Until(due) > 0 { // Go's own timers are a millisecond coarse
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(time.Until(due)))), nil)
	}
	return fuse.ReadResultData(to[:n]), fs.ToErrno(err)
}

func (d *disk) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	n, err := d.file.WriteAt(data, offset)
	return uint32(n), fs.ToErrno(err)
}

func main() {
	if err := serve(); err != nil {
		log.Fatal(err)
	}
}

func serve() (err error) {
	d, root := &disk{}, &fs.Inode{}
	flag.DurationVar(&d.latency, "latency", 100*time.Microsecond, "of each read")
	flag.IntVar(&d.rate, "rate", 1000, "MB a second of all reads")
	flag.Parse()
	d.file, err = os.OpenFile(flag.Arg(0), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	info, err := d.file.Stat()
	if err != nil {
		return err
	}
	d.size = uint64(info.Size())
	server, err := fs.Mount(flag.Arg(1), root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true, MaxWrite: 1 << 20, MaxBackground: 256, ExtraCapabilities: fuse.CAP_ASYNC_DIO},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, d, fs.StableAttr{}), false)
		},
	})
	if err == nil {
		server.Wait()
	}
	return err
}
