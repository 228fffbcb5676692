package store

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// halfRemoved returns a store in which gc would rewrite every pack of a, for the half that b needs.
func halfRemoved(t *testing.T, disk vfs.FS, dir string) (*Store, testImage) {
	s, a, b := open(t, disk, dir), newImage("a", 0, 20, 1), newImage("b", 0, 20, 2)
	must.Pass(t, a.publish(s), b.publish(s), s.Remove("a"))
	return s, b
}

func wantRefusal(t *testing.T, s *Store, plan Plan) {
	t.Helper()
	before := mustList(t, s, packsDir)
	if _, err := s.Collect(t.Context(), plan); err == nil || !slices.Equal(mustList(t, s, packsDir), before) {
		t.Fatalf("gc deleted packs, or gave %v", err)
	}
}

func TestCollectKeepsAPieceWhoseRowHasABadBit(t *testing.T) {
	s, b := halfRemoved(t, crashfs.New(1), "store")
	path := s.path(packsDir, mustList(t, s, packsDir)[0])
	rows, _, err := readPackTable(s.fs, path)
	data := must.Get(vfs.ReadFile(s.fs, path))
	data[rows[0].place.offset+24] ^= 1
	must.Pass(t, err, vfs.ReplaceFile(s.fs, path, data, 0o666))
	s = open(t, s.fs, "store")
	collect(t, s)
	b.mustBeWhole(t, s)
}

func TestCollectKeepsAPackWhoseNeededPieceReadsWrong(t *testing.T) {
	s, b := halfRemoved(t, crashfs.New(1), "store")
	flip(t, s, b.pieces[0])
	if _, err := s.Collect(t.Context(), freeRemoved(s)); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
	wantRefusal(t, s, Plan{Free: []string{"a"}, Strict: true})
	at := must.Get(s.recent().find(keyOf(piece.Sum(b.pieces[0]))))[0]
	file := must.Get(s.fs.OpenFile(s.recent().packs[at.pack].path, os.O_WRONLY, 0))
	must.Get(file.WriteAt(b.pieces[0], int64(at.offset))) // the fault was a passing one
	must.Pass(t, file.Close())
	collect(t, s)
	b.mustBeWhole(t, s)
}

func TestADamagedPieceKeepsOnlyItsOwnPack(t *testing.T) {
	for harm, spoil := range map[string]func(pack []byte, row packRow){
		"rot":          func(pack []byte, row packRow) { pack[row.offset+5] ^= 1 },
		"a wrong name": func(pack []byte, row packRow) { pack[row.place.offset] ^= 1 },
		"a blank row":  func(pack []byte, row packRow) { clear(pack[row.place.offset:][:row.place.size]) },
	} {
		s, b := halfRemoved(t, crashfs.New(1), "store")
		path, before := s.path(packsDir, mustList(t, s, packsDir)[0]), packBytes(t, s)
		rows, _, err := readPackTable(s.fs, path)
		backup := must.Get(vfs.ReadFile(s.fs, path))
		damaged := slices.Clone(backup)
		spoil(damaged, rows[0])
		must.Pass(t, err, vfs.ReplaceFile(s.fs, path, damaged, 0o666))
		s = open(t, s.fs, "store")
		must.Get(s.Damaged(t.Context(), b.Record))
		collect(t, s)
		if _, err := s.fs.Stat(path); err != nil || packBytes(t, s) > before*3/4 {
			t.Errorf("with %s, %d of %d bytes are left, and the pack: %v", harm, packBytes(t, s), before, err)
		}
	}
}

func TestCollectKeepsTheCopyThatIsSoundOnTheDevice(t *testing.T) {
	disk := newSickDisk()
	s, a := open(t, disk, "store"), newImage("a", 0, 2, 1)
	must.Pass(t, a.publish(s))
	w := must.Get(s.NewWriter())
	must.Pass(t, w.Add(piece.Sum(a.pieces[0]), a.pieces[0]), w.Commit())
	disk.fillCache()
	flip(t, s, a.pieces[0]) // the newer
	collect(t, open(t, disk, "store"))
	a.mustBeWhole(t, open(t, disk.FS, "store"))
}

func TestCollectRefusesWhileARemovedImagesRecordIsUnreadable(t *testing.T) {
	s, _ := halfRemoved(t, crashfs.New(1), "store")
	spared := newImage("spared", 0, 19, 1)
	must.Pass(t, spared.publish(s), s.Remove("spared"), vfs.ReplaceFile(s.fs, s.recordPath("spared"), []byte("junk"), 0o666))
	wantRefusal(t, s, Plan{Free: []string{"a"}})
	if report := collect(t, s); !slices.Contains(report.Images, "spared") {
		t.Errorf("once no host needs it: %+v", report)
	}
}

func TestCollectKeepsALiveImageWhoseRecordIsLost(t *testing.T) {
	s, b := halfRemoved(t, crashfs.New(1), "store")
	must.Pass(t, s.fs.Remove(s.recordPath("b")))
	must.Get(s.Collect(t.Context(), Plan{Free: []string{"a"}, Named: func() []Record { return []Record{b.Record} }}))
	b.mustBeReadable(t, s)
}

func TestCollectGoesOnAfterACutPackIsRepaired(t *testing.T) {
	s, a, stray := open(t, vfs.OS, t.TempDir()), newImage("a", 0, 2, 1), newImage("stray", 5, 6, 1)
	must.Pass(t, testImage{pieces: slices.Concat(stray.pieces[:1], a.pieces)}.upload(s), s.Bind(a.Record))
	must.Pass(t, os.Truncate(s.path(packsDir, mustList(t, s, packsDir)[0]), packBytes(t, s)-100))
	must.Pass(t, a.upload(open(t, vfs.OS, s.dir)))
	collect(t, s)
	a.mustBeWhole(t, open(t, vfs.OS, s.dir))
}

func TestAPackThatIsPutBackIsReadAgain(t *testing.T) {
	s, a := open(t, vfs.OS, t.TempDir()), newImage("a", 0, 2, 1)
	must.Pass(t, a.publish(s))
	path := s.path(packsDir, mustList(t, s, packsDir)[0])
	backup := must.Get(os.ReadFile(path))
	damaged := slices.Clone(backup)
	clear(damaged[len(damaged)-footerBytes-3*rowBytes:][:rowBytes])
	must.Pass(t, os.WriteFile(path, damaged, 0o644))
	s = open(t, vfs.OS, s.dir)
	wantRefusal(t, s, Plan{Strict: true})
	poll.Wait{Limit: 20 * time.Second, Every: 50 * time.Millisecond}.Until(t, "the piece is back", func() bool {
		must.Pass(t, vfs.ReplaceFile(vfs.OS, path, backup, 0o644))
		return len(must.Get(s.Missing(t.Context(), a.Record))) == 0
	})
}

func TestWhatOneCollectionLeavesTheNextFrees(t *testing.T) {
	s := open(t, crashfs.New(1), "store")
	s.packBytes = 1 << 20
	must.Pass(t, newImage("build0", 0, 100, 1).publish(s))
	first := packBytes(t, s)
	for build := 1; build <= 15; build++ { // each changes too little for a rewrite
		must.Pass(t, newImage(fmt.Sprint("build", build), 2*build, 100+2*build, 1).publish(s), s.Remove(fmt.Sprint("build", build-1)))
		collect(t, s)
	}
	if last := packBytes(t, s); last > first*115/100 {
		t.Errorf("the store grew from %d to %d bytes", first, last)
	}
}

func TestFilesThatAreNotTheStoresOwnStay(t *testing.T) {
	dir := t.TempDir()
	var theirs []string
	for _, name := range []string{"incoming/rc1.raw", "checked/rc0.raw", "reserve/notes", "reserve/sixteenlettersxx", "packs/sounds.pack"} {
		path := filepath.Join(dir, name)
		must.Pass(t, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte("mine"), 0o644))
		theirs = append(theirs, path)
	}
	s, _ := halfRemoved(t, vfs.OS, dir)
	must.Get(s.NewFinder(t.Context())).Close()
	collect(t, s)
	scrubAll(t, s)
	_ = s.WithRoom(func() error { return syscall.ENOSPC })
	for _, path := range theirs {
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
}

// It sets the process's umask, so it must not run in parallel.
func TestNewFilesFollowTheStoreAndNotThePublisher(t *testing.T) {
	dir, owner := t.TempDir(), os.Getuid()
	if owner == 0 {
		owner = 65534
		must.Pass(t, os.Chown(dir, owner, owner))
	}
	defer syscall.Umask(syscall.Umask(0o077))
	must.Pass(t, newImage("a", 0, 2, 1).publish(open(t, vfs.OS, dir)))
	for _, path := range slices.Concat(must.Get(filepath.Glob(dir+"/*")), must.Get(filepath.Glob(dir+"/*/*"))) {
		if info := must.Get(os.Stat(path)); info.Mode()&0o044 != 0o044 || int(info.Sys().(*syscall.Stat_t).Uid) != owner {
			t.Errorf("%s has the mode %v, or another owner", path, info.Mode())
		}
	}
}

func TestTheUnitLeavesTheStoreToItsGroup(t *testing.T) {
	unit, dir := must.Get(os.ReadFile("../../../packaging/swarmboot-origin.service")), t.TempDir()
	_, setting, _ := strings.Cut(string(unit), "StateDirectoryMode=")
	must.Pass(t, os.Chmod(dir, os.FileMode(must.Get(strconv.ParseUint(setting[:4], 8, 32))))) // as systemd does at each start
	must.Pass(t, newImage("a", 0, 2, 1).publish(open(t, vfs.OS, dir)))
	if top, packs := must.Get(os.Stat(dir)).Mode(), must.Get(os.Stat(dir+"/packs")).Mode(); top.Perm() != 0o770 || packs&0o070 != 0o070 {
		t.Errorf("the store has the mode %v, and its packs %v", top, packs)
	}
}

func reserved(t *testing.T, s *Store) (bytes int64) {
	for _, name := range mustList(t, s, reserveDir) {
		info := must.Get(s.fs.Stat(s.path(reserveDir, name)))
		if stat, isReal := info.Sys().(*syscall.Stat_t); !isReal || stat.Nlink == 1 {
			bytes += info.Size()
		}
	}
	return bytes
}

func TestTheReserveOutlivesAPowerLoss(t *testing.T) {
	for seed := range uint64(6) {
		disk := crashfs.New(seed)
		s := open(t, disk, "store")
		must.Pass(t, s.Reserve(t.Context()))
		if got, want := reserved(t, open(t, disk.Crash(), "store")), reserved(t, s); got != want {
			t.Fatalf("%d of %d bytes are left", got, want)
		}
	}
}

func TestAHollowReserveIsMadeAgain(t *testing.T) {
	s := open(t, vfs.OS, t.TempDir())
	must.Pass(t, s.Reserve(t.Context()))
	want := reserved(t, s)
	for harm, do := range map[string]func() error{
		"cut":    func() error { return os.Truncate(s.path(reserveDir, mustList(t, s, reserveDir)[0]), 0) },
		"linked": func() error { return exec.Command("cp", "-al", s.dir, filepath.Join(t.TempDir(), "copy")).Run() },
	} {
		if must.Pass(t, do(), s.Reserve(t.Context())); reserved(t, s) != want {
			t.Errorf("%s, it has %d of %d bytes", harm, reserved(t, s), want)
		}
	}
}

func TestWritesThatFreeNothingLeaveRoomForGC(t *testing.T) {
	s := open(t, crashfs.New(1), "store")
	must.Pass(t, s.Reserve(t.Context()))
	_ = s.WithSpareRoom(func() error { return syscall.ENOSPC })
	if left := reserved(t, s); left != reserveExtra*reserveFile {
		t.Errorf("%d bytes are left", left)
	}
}

func TestAnEarlierReleasesReserveStillAdmitsANewHost(t *testing.T) {
	disk := crashfs.New(1)
	s := open(t, disk, "store")
	must.Pass(t, s.Reserve(t.Context()))
	s.spend(reserveLoose, 0)
	disk.SetCapacity(disk.Used())
	must.Pass(t, s.WithSpareRoom(func() error { return vfs.ReplaceFile(disk, s.path("hosts"), make([]byte, 100), 0o644) }))
}

func TestAStoreWithoutAReserveStillRecordsARemoval(t *testing.T) {
	disk := crashfs.New(1)
	s, _ := halfRemoved(t, disk, "store")
	disk.SetCapacity(disk.Used())
	must.Pass(t, s.WithRoom(func() error { return vfs.ReplaceFile(disk, s.path("catalogue"), make([]byte, 100), 0o644) }))
}

type noNewFolders struct{ vfs.FS }

func (d noNewFolders) MkdirAll(path string, _ os.FileMode) error {
	if _, err := d.Stat(path); err != nil {
		return syscall.ENOSPC
	}
	return nil
}

func TestAFullStoreNeedsNoNewFolder(t *testing.T) {
	s, _ := halfRemoved(t, vfs.OS, t.TempDir())
	must.Pass(t, os.RemoveAll(s.path(checkedDir)), os.WriteFile(s.path("other"), nil, 0o644))
	s.fs = inheriting{noNewFolders{vfs.OS}}
	collect(t, s)
}
