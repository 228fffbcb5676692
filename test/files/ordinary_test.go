package files

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

// N2608: programs such as rsync and make go by a file's time.
func TestEveryChangeMovesAFilesTime(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	file, direct := h.open(os.O_RDWR), h.open(os.O_RDWR|unix.O_DIRECT)
	pages, _ := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	modified := func() time.Time { return must.Get(os.Stat(h.path)).ModTime() }
	submit, long := submitWrite(t, direct), time.Unix(1e9, 0)
	for name, change := range map[string]func() error{
		"a small write":         func() error { _, err := file.WriteAt([]byte{1}, 0); return err },
		"a large write":         func() error { _, err := direct.WriteAt(filled(1, mib), 0); return err },
		"an asynchronous write": func() error { return submit(filled(1, page), func() { modified() }) },
		"a store":               func() error { pages[0]++; return unix.Msync(pages, unix.MS_SYNC) },
		"a hole":                func() error { return punch(file, 0, page) },
	} {
		must.Pass(t, os.Chtimes(h.path, long, long))
		if h.readFile(page); !modified().Equal(long) {
			t.Fatalf("after touch and a read, the time is %v", modified())
		}
		must.Pass(t, change())
		if !modified().After(long) {
			t.Errorf("%s has left the time", name)
		}
	}
	last := modified()
	if h.replaceServer(); !modified().Equal(last) {
		t.Errorf("a new server has moved the time from %v to %v", last, modified())
	}
}

func punch(file *os.File, off, length int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, length)
}

// N2612: QEMU learns the size of a file's sectors from the direct reads that it refuses.
func TestDirectRequestsMustFitSectors(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk --size 20GB")
	direct, buffered := h.open(os.O_RDWR|unix.O_DIRECT), h.open(os.O_RDWR)
	for _, c := range []struct {
		off    int64
		length int
		want   error
	}{{0, 512, nil}, {0, 1, unix.EINVAL}, {1, 512, unix.EINVAL}, {20e9 - 512, 512, nil}} {
		_, writeErr := direct.WriteAt(filled(1, c.length), c.off)
		_, readErr := direct.ReadAt(filled(0, c.length), c.off)
		if !errors.Is(writeErr, c.want) || !errors.Is(readErr, c.want) {
			t.Errorf("%+v: the write gave %v, and the read %v", c, writeErr, readErr)
		}
		must.Get(buffered.WriteAt(filled(1, c.length), c.off))
	}
}

// N2629: a copier skips what lseek calls a hole, so that must be zeros, and it looks only if stat shows fewer blocks than bytes.
func TestAFileHasHoles(t *testing.T) {
	const size, far = 2 << 30, 1 << 30
	h := newHost(t)
	h.attach("--file disk --size 2GiB")
	writer, want := h.open(os.O_WRONLY), append([]byte(nil), h.image...)
	must.Get(writer.WriteAt(filled(1, page), far))
	must.Pass(t, punch(writer, mib, mib), writer.Close())
	clear(want[mib : 2*mib])

	reader, copied := h.open(os.O_RDONLY), make([]byte, len(want))
	var data, end int64
	for {
		start, err := reader.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		}
		end = must.Get(reader.Seek(start, unix.SEEK_HOLE))
		if data += end - start; err != nil || end <= start || data > int64(len(want))-mib+page {
			t.Fatalf("the file has data from %d to %d: %v", start, end, err)
		}
		if start < far {
			must.Get(reader.ReadAt(copied[start:end], start))
		}
	}
	h.expect("the copy", copied, want)
	var file unix.Stat_t
	var system unix.Statfs_t
	must.Pass(t, unix.Stat(h.path, &file), unix.Statfs(h.path, &system))
	if end != far+page || file.Blocks == 0 || file.Blocks*512 >= size || system.Bavail < system.Blocks/2 || system.Ffree < system.Files {
		t.Errorf("the data ends at %d, the file has %d blocks, and df gets %+v", end, file.Blocks, system)
	}

	must.Pass(t, punch(h.open(os.O_RDWR), 0, mib))
	pages, _ := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	pages[page] = 1
	if start := must.Get(reader.Seek(page, unix.SEEK_DATA)); start != page {
		t.Errorf("a store that has yet to be written back lies in a hole, which ends at %d", start)
	}
}

// N2873: qemu-img rounds a hole up to whole sectors, so it copied the data in a hole's last sector as zeros.
func TestHolesAreWholeBlocks(t *testing.T) {
	const blank, size = 32 * mib, 33*mib + sector
	h := newHost(t)
	h.attach(fmt.Sprint("--file disk --size ", size))
	writer := h.open(os.O_WRONLY)
	must.Pass(t, punch(writer, 0, blank))
	for _, off := range []int64{blank + 1, blank + page + 700, blank + 4*page - 1, size - 1} {
		must.Get(writer.WriteAt([]byte{1}, off))
	}
	must.Pass(t, writer.Close())
	reader := h.open(os.O_RDONLY)
	for _, c := range []struct{ from, data, hole int64 }{
		{0, blank, 0},
		{blank, blank, blank + 2*page},
		{blank + 2, blank + 2, blank + 2*page},
		{blank + 2*page + 1, blank + 3*page, blank + 2*page + 1},
		{blank + 3*page, blank + 3*page, blank + 4*page},
		{blank + 4*page, size - sector, blank + 4*page},
		{size - sector, size - sector, size},
	} {
		if data, hole := must.Get(reader.Seek(c.from, unix.SEEK_DATA)), must.Get(reader.Seek(c.from, unix.SEEK_HOLE)); data != c.data || hole != c.hole {
			t.Errorf("data begins at %d and a hole at %d, want %+v", data, hole, c)
		}
	}
}

// N2600: a container that is older than the mount, or a host that has restarted, has only the mount point.
func TestNobodyCanOpenABareMountPoint(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	bare := must.Get(unix.OpenTree(unix.AT_FDCWD, h.Dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)) // the folder without the mounts in it
	defer unix.Close(bare)
	must.Pass(t, unix.Fstatat(bare, "disk", new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW))
	for _, flag := range []int{os.O_RDONLY, os.O_RDWR, os.O_WRONLY | os.O_CREATE | os.O_TRUNC} {
		if fd, err := unix.Openat(bare, "disk", flag, 0o600); err == nil {
			unix.Close(fd)
			t.Errorf("root has opened it with the flags %#o", flag)
		}
	}
	h.expect("the file", h.readFile(page), h.image[:page])
}
