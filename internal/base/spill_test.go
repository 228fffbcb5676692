package base

import (
	"bytes"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/vfs"
	"swarmboot/internal/vfs/crashfs"
)

const scratchPath = "cache/" + spillName

// spilling is an image three times the size of its pool's memory.
type spilling struct {
	*image
	t    *testing.T
	disk *crashfs.FS
	pool *Pool
}

func newSpilling(t *testing.T, limit int64) spilling {
	t.Parallel()
	m, disk := newImage(t, 1, 12<<20), crashfs.New(1)
	return spilling{m, t, disk, m.pool(t, Config{Memory: 1, FS: disk, SpillDir: "cache", SpillLimit: limit})}
}

// pass reads every piece, giving the writer time to follow, and returns the bytes decoded.
func (s spilling) pass(d *Disk) int64 {
	before := s.pool.Stats().Decoded
	for _, e := range s.entries {
		must(s.t, s.read(d, int(e.Offset), int(e.Length)))
		for len(s.pool.spill.buffers) < spillBuffers {
			time.Sleep(50 * time.Microsecond)
		}
	}
	return s.pool.Stats().Decoded - before
}

func (s spilling) warm() *Disk {
	d := s.pool.Disk(s.index, nil)
	for range 3 * spillAfter {
		if s.pass(d) == 0 {
			break
		}
	}
	return d
}

func TestOftenDecodedPiecesComeFromTheScratchFile(t *testing.T) {
	s := newSpilling(t, 16<<20)
	d := s.warm()
	before := s.pool.Stats()
	s.scan(t, d, 50001)
	if after := s.pool.Stats(); after.Decoded != before.Decoded || after.FromSpill == before.FromSpill {
		t.Fatalf("%+v, then %+v", before, after)
	}
	if s.pool.Close(); s.disk.Used() != 0 {
		t.Fatal("the file outlives its pool")
	}
}

func TestTwoGuestsHardlySpill(t *testing.T) {
	s := newSpilling(t, 16<<20)
	disks := []*Disk{s.pool.Disk(s.index, nil), s.pool.Disk(s.index, nil)}
	s.pass(disks[0])
	if s.pass(disks[1]); s.pool.Stats().Spilled > s.dataBytes()/8 { // only pieces that the image repeats
		t.Fatalf("two guests: %+v", s.pool.Stats())
	}
}

func TestACrowdDecodesAPieceAboutTwice(t *testing.T) {
	s := newSpilling(t, 16<<20)
	var disks []*Disk
	for range 8 {
		disks = append(disks, s.pool.Disk(s.index, nil))
	}
	var decoded int64
	for _, d := range disks {
		decoded += s.pass(d)
	}
	if runtime.KeepAlive(disks); decoded > 2*s.dataBytes() {
		t.Fatalf("decoded %d bytes for %d", decoded, s.dataBytes())
	}
}

func TestADamagedScratchFileIsAMiss(t *testing.T) {
	s := newSpilling(t, 16<<20)
	d := s.warm()
	data, err := vfs.ReadFile(s.disk, scratchPath)
	must(t, err)
	for i := 0; i < len(data); i += 30011 {
		data[i] ^= 0x10
	}
	file, err := s.disk.OpenFile(scratchPath, os.O_RDWR|os.O_TRUNC, 0)
	must(t, err)
	_, err = file.WriteAt(data[:len(data)/2], 0)
	must(t, err)
	if s.pass(d) == 0 {
		t.Fatal("the damage went unnoticed")
	}
	s.scan(t, d, 50001)
}

func TestTheScratchFileKeepsToItsLimit(t *testing.T) {
	const limit = 1<<20 + 100
	s := newSpilling(t, limit)
	if s.warm(); s.disk.Used() > limit || s.pool.Stats().Spilled < 2*limit {
		t.Fatalf("%d bytes on disk; %+v", s.disk.Used(), s.pool.Stats())
	}
}

func TestAFullDiskGetsItsRoomBack(t *testing.T) {
	s := newSpilling(t, 16<<20)
	s.disk.SetCapacity(1 << 20)
	if s.warm(); s.disk.Used() != 0 || s.pool.Stats().Spilled == 0 {
		t.Fatalf("%d bytes on disk; %+v", s.disk.Used(), s.pool.Stats())
	}
}

func TestAHungScratchFileHoldsUpNothing(t *testing.T) {
	s := newSpilling(t, 16<<20)
	cured := make(chan struct{})
	defer close(cured)
	s.disk.SetHook(func(crashfs.Op) error { <-cured; return syscall.EIO })
	for range 2 * spillAfter {
		s.scan(t, s.pool.Disk(s.index, nil), 128<<10)
	}
	s.pool.Close()
}

func TestAnEarlierRunsScratchFileIsDeleted(t *testing.T) {
	disk := crashfs.New(1)
	must(t, disk.MkdirAll("cache", 0o700))
	must(t, vfs.ReplaceFile(disk, scratchPath, bytes.Repeat([]byte{1}, blockSize), 0o600))
	newImage(t, 1, 1).pool(t, Config{FS: disk, SpillDir: "cache", SpillLimit: 1 << 20}).Close()
	if disk.Used() != 0 {
		t.Fatal("it is still there")
	}
}
