package source

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/source/remote"
	"swarmboot/internal/platform/retry"
)

// This file has the one rule that decides whether bytes may get a name. They may if any of these holds:
//
//  1. The user's checksum pins them.
//  2. The kernel guarantees that nobody wrote them while they were read.
//  3. A second reading, past every cache, agrees with the first, and no writer is known.
//
// Opening a source chooses its proof and adds it to Input.checks. The image is then read, and prove is the single step
// between that reading and the name. What a pipe has delivered cannot change, so a pipe need only prove its length: see
// useRawStream. journal/proving-sources.md has the reasoning.
//
// Bytes that a delta does not read fall under the second rule: the kernel guarantees that nobody has written them since an
// earlier publish read them. See fileVersion.

// Prove returns nil if the disk that has been read, of this size, is the one that the user meant.
func (in *Input) Prove(size int64) error {
	for _, check := range in.checks {
		if err := check(size); err != nil {
			return err
		}
	}
	for _, line := range in.remarks {
		in.tell(line)
	}
	return nil
}

// require adds a check that does not depend on the disk's size.
func (in *Input) require(check func() error) {
	in.checks = append(in.checks, func(int64) error { return check() })
}

// Changed is the error for a source whose bytes did not stay the same.
func Changed(name string) error { return fmt.Errorf("%s changed while it was being published", name) }

// provenDownload returns a file on a web server. No kernel watches it, so without a checksum it is read twice.
func (in *Input) provenDownload(ctx context.Context, from *remote.Resource, sum *checksum) io.Reader {
	if sum == nil {
		return remote.ReadTwice(ctx, from)
	}
	return in.pin(ctx, remote.ReadOnce(ctx, from), sum)
}

// provenFile returns a file or a block device, from its position on. sum may be nil.
// That position never moves: a caller who tries again, with the same standard input, means the same bytes.
func (in *Input) provenFile(ctx context.Context, file *os.File, sum *checksum) (*rawFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if kind := info.Mode().Type(); kind != 0 && kind != os.ModeDevice {
		return nil, fmt.Errorf("%s is not a file, a block device or a pipe", file.Name())
	}
	grace := closingTime
	if sum != nil { // A writer then only costs a second reading.
		grace = 0
	}
	watch, doubt := in.watch(file, info, grace)
	if doubt != nil && sum == nil {
		return nil, doubt
	}
	raw, err := in.measure(file)
	if err != nil {
		return nil, err
	}
	if doubt == nil && watch.kernelSeesEveryWrite() {
		raw.version = fileVersion(file, watch.before)
		in.require(watch.unchanged)
		if sum != nil {
			in.require(in.startChecksum(ctx, *raw, sum))
			in.require(watch.unchanged) // The hash may outlast the published reading.
		}
		return raw, nil
	}
	first, err := in.beginReading(raw, watch)
	if err != nil {
		return nil, err
	}
	proven := &rawFile{reader: first, seekData: first.seekData, name: raw.name, start: raw.start, size: raw.size, device: raw.device}
	if sum != nil { // A reading never returns two versions of a block, so the bytes that are hashed are those that are published.
		matches := in.startChecksum(ctx, *proven, sum)
		in.require(func() error {
			if matches() != nil && !watch.isDevice() { // A change explains the mismatch.
				return cmp.Or(watch.unchanged(), matches())
			}
			return matches()
		})
		return proven, nil
	}
	in.require(watch.unchanged) // first too, since it is quick
	in.require(func() error {
		if watch.neverHadWriter() {
			return nil
		}
		watch.awaitStillness(ctx)
		return first.repeat(ctx)
	})
	in.require(watch.unchanged)
	in.require(watch.refuseWriters)
	return proven, nil
}

// kernelSeesEveryWrite reports whether the kernel has said that nobody has the file open for writing, on a file system
// where every write by a later opener moves the file's stamp.
func (w *watch) kernelSeesEveryWrite() bool {
	return w.noWriter && fileSystems[w.fileSystem].stampsEveryWrite
}

// isLocalAndClosed reports whether the page cache is as good as the disk. That of a local file hides only a direct write
// that is under way, which the file lease has ruled out.
func (w *watch) isLocalAndClosed() bool { return w.noWriter && fileSystems[w.fileSystem].local }

// stillTime is how long a file that may have an unseen writer must go without a change. Otherwise both readings of a
// small file could fall between two writes.
const stillTime = 2 * time.Second

// awaitStillness returns once that time has passed for the file, and for any behind it. A long first reading covers it.
func (w *watch) awaitStillness(ctx context.Context) {
	for ; w != nil; w = w.behind {
		if !w.isDevice() && !w.isLocalAndClosed() {
			retry.Sleep(ctx, min(stillTime, time.Until(w.before.changedAt().Add(stillTime))))
		}
	}
}

// fileSystems says what each file system can be trusted with. One that is not listed is trusted with nothing.
var fileSystems = map[int64]struct {
	local              bool // Every write passes through this kernel, so its page cache is never stale.
	stampsEveryWrite   bool // The first store through a new shared mapping moves the times too.
	reportsEveryWriter bool // It may not, but file leases and inotify see every descriptor and mapping that can write.
	clones             bool // Files can share blocks, and FIEMAP gives each block one address.
	needsDelegation    bool // It refuses a file lease unless its server has granted one, so a refusal proves no writer.
}{
	unix.EXT4_SUPER_MAGIC:      {local: true, stampsEveryWrite: true},
	unix.XFS_SUPER_MAGIC:       {local: true, stampsEveryWrite: true, clones: true},
	unix.BTRFS_SUPER_MAGIC:     {local: true, stampsEveryWrite: true, clones: true},
	unix.F2FS_SUPER_MAGIC:      {local: true, stampsEveryWrite: true},
	unix.TMPFS_MAGIC:           {local: true, reportsEveryWriter: true},
	unix.OVERLAYFS_SUPER_MAGIC: {local: true}, // Its file leases miss mappings, which hold only the file underneath.
	zfsMagic:                   {local: true},
	unix.NFS_SUPER_MAGIC:       {needsDelegation: true},
	unix.CIFS_SUPER_MAGIC:      {needsDelegation: true},
	unix.SMB2_SUPER_MAGIC:      {needsDelegation: true},
}

const zfsMagic = 0x2fc12fc1

// A stamp moves with a write. A writer can put the time of modification back, but not the time of change.
type stamp struct {
	size              uint64
	modified, changed unix.StatxTimestamp
}

// stampOf asks a network file system's server, and not its cache of attributes.
func stampOf(file *os.File) (stamp, error) {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &stat)
	if err != nil {
		return stamp{}, fmt.Errorf("reading the times of %s: %w", file.Name(), err)
	}
	return stamp{size: stat.Size, modified: stat.Mtime, changed: stat.Ctime}, nil
}

func (s stamp) changedAt() time.Time { return time.Unix(s.changed.Sec, int64(s.changed.Nsec)) }

// awaitTick returns once a new write would get another stamp. Times move only with the kernel's tick, or by whole
// seconds on old file systems.
func (s stamp) awaitTick() {
	tick := 20 * time.Millisecond
	if s.changed.Nsec == 0 {
		tick += time.Second
	}
	time.Sleep(min(tick, time.Until(s.changedAt().Add(tick))))
}
