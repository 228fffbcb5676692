// Package export writes a published image to a file, as sparse raw or as qcow2. Each of its parts gets a sparse file beside that.
//
// The index is walked in order, and gives each piece its place in the file. Pieces are then fetched, decoded and
// written in any order. The files get their names only once all are whole and durable.
package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

const (
	// window bounds the stored bytes that are asked for and not yet written. It fills 10 Gb/s over a round trip of 25 ms.
	window = 32 << 20
	// leastWeight is what a small piece counts for, so that a window has fewer requests than a link may have open.
	leastWeight = 8 << 10
	// writebackPeriod is how often the disk is given what has been written, so that it works beside the link and not after it.
	writebackPeriod = 100 * time.Millisecond
)

// Format is how a file holds a disk.
type Format string

// The formats.
const (
	Raw   Format = "raw"
	QCOW2 Format = "qcow2"
)

// Config says what to write, and where.
type Config struct {
	Source piece.Source
	Digest piece.Name
	Size   int64
	Parts  []index.Part // all of the image's
	Path   string
	Format Format
	// Progress is told how far into the files the export has got.
	Progress func(done, total int64)
}

// layout says where a disk's bytes go in the file.
type layout interface {
	// place returns the file's offset for a range, which stays in one stretch. Ranges come in order.
	place(offset, length int64) int64
	// finish writes whatever else the file needs, and sets its length.
	finish(file *os.File, size int64) error
}

type rawLayout struct{}

func (rawLayout) place(offset, _ int64) int64            { return offset }
func (rawLayout) finish(file *os.File, size int64) error { return file.Truncate(size) }

// CheckFree fails if anything has the name. An export never replaces a file.
func CheckFree(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return taken(path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func taken(path string) error { return fmt.Errorf("%s exists, and is never overwritten", path) }

// Write makes the files, and returns their bytes that are not holes. If it fails, it leaves nothing behind.
func Write(ctx context.Context, config Config) (data int64, err error) {
	all := outputsOf(config)
	err = all.create()
	if err == nil {
		stop := writeBackEarly(all)
		data, err = copyPieces(ctx, all, config)
		stop()
	}
	if err == nil {
		config.Progress(all.length(), all.length())
		err = all.finish()
	}
	if err != nil {
		return 0, errors.Join(err, all.remove())
	}
	return data, nil
}

// syncName syncs the whole file system if the folder may be written and not listed.
func syncName(dir, path string) error {
	if err := vfs.OS.SyncDir(dir); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd())))
}

func copyPieces(ctx context.Context, all outputs, config Config) (data int64, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var copies errgroup.Group
	room, decoders := semaphore.NewWeighted(window), make(chan struct{}, runtime.GOMAXPROCS(0))
	// Pieces go at the lowest urgency, after all that guests and hosts want. The few pages go ahead of them, or each would drain the window.
	err = index.New(config.Source, config.Digest, config.Size).Walk(ctx, piece.Bulk, nil, func(entry index.Entry) error {
		out, done, err := all.at(entry.Offset)
		if err != nil {
			return err
		}
		weight := max(int64(entry.Ref.Size), leastWeight)
		if err := room.Acquire(ctx, weight); err != nil {
			return err
		}
		at := out.where.place(entry.Offset-out.Offset, int64(entry.Length))
		copies.Go(func() error {
			defer room.Release(weight)
			stored, err := config.Source.Get(ctx, entry.Ref, piece.Need{Urgency: piece.Idle})
			if err == nil {
				decoders <- struct{}{}
				err = writePiece(out.file, at, entry, stored)
				<-decoders
			}
			if err != nil {
				fail(err)
			}
			return err
		})
		data += int64(entry.Length)
		config.Progress(done, all.length())
		return nil
	})
	if err != nil {
		fail(err)
	}
	if copies.Wait() != nil || err != nil {
		return 0, context.Cause(ctx) // the first failure, which caused the others
	}
	return data, nil
}

func writePiece(file *os.File, at int64, entry index.Entry, stored []byte) error {
	buf := piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(buf)
	plain, err := piece.Decode(buf, stored)
	if err != nil {
		return fmt.Errorf("piece %s: %w", entry.Ref.Name, err)
	}
	if len(plain) != int(entry.Length) {
		return fmt.Errorf("piece %s has %d bytes, and the index says %d", entry.Ref.Name, len(plain), entry.Length)
	}
	_, err = file.WriteAt(plain, at)
	return err
}

func writeBackEarly(all outputs) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() {
		for retry.Sleep(ctx, writebackPeriod) {
			for _, out := range all {
				_ = unix.SyncFileRange(int(out.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // the final Sync reports any failure
			}
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}
