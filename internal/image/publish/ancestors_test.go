package publish

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// A builder has a folder of images, and publishes them into one store with notes.
type builder struct {
	*testing.T
	folder, notes string
	store         vfs.FS
	names         int
}

func newBuilder(t *testing.T, folder string) *builder {
	t.Chdir(t.TempDir()) // for the store
	b := &builder{T: t, folder: folder, notes: filepath.Join(t.TempDir(), "notes"), store: imagetest.WithoutReserve(vfs.OS)}
	probe := must.Get(source.Open(t.Context(), source.Options{Path: b.save("probe", imagetest.Content(1, piece.BlockSize))}))
	defer probe.Close()
	if source.FingerprintOf(probe.Disk).Empty() {
		t.Skip("needs /sys, and a TMPDIR on ext4, XFS or Btrfs")
	}
	return b
}

func (b *builder) save(name string, data []byte) string {
	path := filepath.Join(b.folder, name)
	must.Pass(b, os.WriteFile(path, data, 0o600))
	return path
}

func (b *builder) overlay(name, below string, commands ...string) string {
	path := filepath.Join(b.folder, name+".qcow2")
	imagetest.QEMU(b.T, "qemu-img", "create", "-f", "qcow2", "-b", below, "-F", filepath.Ext(below)[1:], path)
	b.write(path, commands...)
	return path
}

func (b *builder) write(path string, commands ...string) {
	script := []string{path, "-t", "unsafe", "-f", filepath.Ext(path)[1:]}
	for _, command := range commands {
		script = append(script, "-c", command)
	}
	imagetest.QEMU(b.T, "qemu-io", script...)
}

func randomWrites(random *rand.Rand, size int) (commands []string) {
	for range 1 + random.IntN(5) {
		write := []string{fmt.Sprint("write -P ", 1+random.IntN(200)), "write -z", "write -z -u", "discard"}[random.IntN(4)]
		commands = append(commands, fmt.Sprintf("%s %d %d", write, 512*(1+random.IntN(size/512-401)), 512*(1+random.IntN(400))))
	}
	return commands
}

// config gives each publish a new name: a1, a2 and so on.
func (b *builder) config(path string) Config {
	b.names++
	return Config{Name: fmt.Sprint("a", b.names), Options: source.Options{Path: path, FollowBacking: true}, Notes: b.notes}
}

// flatten returns an image's disk as QEMU reads it.
func (b *builder) flatten(path string) []byte {
	imagetest.QEMU(b.T, "qemu-img", "convert", "-f", filepath.Ext(path)[1:], "-O", "raw", path, "flat")
	return must.Get(os.ReadFile("flat"))
}

// expect requires a publish to give these bytes, with the digest of a whole reading. It returns the bytes left unread.
func (b *builder) expect(c Config, want []byte) (unread int64) {
	b.Helper()
	got, progress := mustRun(b, b.store, c)
	imagetest.MustHold(b, b.store, c.Name, want)
	if whole, _ := mustRun(b, imagetest.WithoutReserve(crashfs.New(1)), stream("a", want)); got.Digest != whole.Digest {
		b.Fatalf("%s has the digest %v, and a whole reading gives %v", c.Name, got.Digest, whole.Digest)
	}
	return progress.Unread
}

func (b *builder) publishWhole(path string) {
	b.Helper()
	if unread := b.expect(b.config(path), b.flatten(path)); unread != 0 {
		b.Fatalf("%d bytes of %s were left unread", unread, path)
	}
}

func (b *builder) publishChange(path string) {
	b.Helper()
	if b.expect(b.config(path), b.flatten(path)) == 0 {
		b.Fatalf("all of %s was read", path)
	}
}

func TestRandomChainsAreReadOnlyWhereTheyDiffer(t *testing.T) {
	options := []string{"cluster_size=512", "extended_l2=on,cluster_size=16k", "compat=0.10", "cluster_size=64k,compression_type=zstd"}
	for seed := range options {
		b, random := newBuilder(t, t.TempDir()), rand.New(rand.NewPCG(uint64(seed), 2))
		below := b.save("base.raw", append(imagetest.Content(1, 5<<20), mixture(random, 1<<20)...))
		b.publishWhole(below)
		for layer := range 4 {
			path, size := filepath.Join(b.folder, fmt.Sprint(layer, ".qcow2")), 5<<20+512*random.IntN(4000)
			imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-o", options[(seed+layer)%len(options)], "-b", below, "-F", filepath.Ext(below)[1:], path, fmt.Sprint(size))
			b.write(path, append([]string{fmt.Sprintf("write -c -P 7 %dk 64k", 64*(1+random.IntN(60)))}, randomWrites(random, size)...)...)
			if layer != seed%3 { // The next one's base is then two layers down.
				b.publishChange(path)
			}
			below = path
		}
	}
}

func TestABaseInDoubtIsReadWhole(t *testing.T) {
	other := imagetest.Content(2, 2<<20)
	for name, spoil := range map[string]func(b *builder, base string){
		"overwritten, with its time put back": func(b *builder, base string) {
			before := must.Get(os.Stat(base)).ModTime()
			must.Pass(b, os.WriteFile(base, other, 0o600), os.Chtimes(base, before, before))
		},
		"written through a mapping": func(b *builder, base string) {
			file := must.Get(os.OpenFile(base, os.O_RDWR, 0))
			mapped := must.Get(unix.Mmap(int(file.Fd()), 0, len(other), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
			mapped[3<<19]++
			must.Pass(b, unix.Munmap(mapped), file.Close())
		},
		"replaced": func(b *builder, base string) { must.Pass(b, os.Rename(b.save("other", other), base)) },
		"its image is removed": func(b *builder, _ string) {
			s := must.Get(store.Open(b.store, "store"))
			defer s.Close()
			must.Pass(b, s.Remove("a1"))
		},
		"its name means other bytes in this store": func(b *builder, _ string) {
			must.Pass(b, os.RemoveAll("store"))
			mustRun(b, b.store, stream("a1", other))
		},
		"others can write the notes": func(b *builder, _ string) { must.Pass(b, os.Chmod(b.notes, 0o777)) },
		"the note is damaged": func(b *builder, _ string) {
			must.Pass(b, os.Truncate(must.Get(filepath.Glob(b.notes + "/*"))[0], 100))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t, t.TempDir())
			base := b.save("base.raw", imagetest.Content(1, len(other)))
			b.publishWhole(base)
			b.publishChange(b.overlay("first", base, "write 64k 4k"))
			second := b.overlay("second", base, "write 128k 4k")
			spoil(b, base)
			b.publishWhole(second)
		})
	}
}

func TestAPublishedOverlayIsNoBaseOnceItsBackingFileHasChanged(t *testing.T) {
	b := newBuilder(t, t.TempDir())
	middle := b.overlay("middle", b.save("base.raw", imagetest.Content(1, 2<<20)), "write 64k 4k")
	b.publishWhole(middle)
	b.save("base.raw", imagetest.Content(2, 2<<20))
	b.publishWhole(b.overlay("top", middle, "write 1M 4k"))
}

func TestAFileThatTheKernelDoesNotVouchForIsNoBase(t *testing.T) {
	b := newBuilder(t, t.TempDir())
	base := filepath.Join(b.folder, "base.raw")
	must.Pass(t, os.Symlink(imagetest.SaveInMemory(t, imagetest.Content(1, 2<<20)), base))
	b.publishWhole(base)
	b.publishWhole(b.overlay("top", base, "write 64k 4k"))
}

func TestAReusedPieceThatHasRottedGetsNoName(t *testing.T) {
	b := newBuilder(t, t.TempDir())
	base := b.save("base.raw", imagetest.Content(1, 4<<20))
	b.publishWhole(base)
	for _, pack := range must.Get(filepath.Glob("store/packs/*.pack")) {
		data := must.Get(os.ReadFile(pack))
		for at := 100; at < len(data)/2; at += 2000 {
			data[at]++
		}
		must.Pass(t, os.Remove(pack), os.WriteFile(pack, data, 0o600))
	}
	c := b.config(b.overlay("top", base, "write 64k 4k"))
	if _, _, err := run(t.Context(), b.store, c); !errors.Is(err, store.ErrIncomplete) {
		t.Fatalf("publishing gave %v", err)
	} else if _, err := imagetest.ReadBack(t, b.store, c.Name); !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("looking up the name gave %v", err)
	}
	c.Notes = ""
	b.expect(c, b.flatten(c.Path))
}

// pin records in an overlay that it was made on an image.
func (b *builder) pin(overlay, name string) {
	to := must.Get(ToStore(b.Context(), b.store, "store"))
	defer to.Close()
	imagetest.QEMU(b.T, "qemu-img", "rebase", "-u", "-F", "raw", "-b", fmt.Sprintf("%s@%v", name, must.Get(to.Image(b.Context(), name)).Digest), overlay)
}

func TestANamedBaseNeedsNoFile(t *testing.T) {
	b, random := newBuilder(t, t.TempDir()), rand.New(rand.NewPCG(1, 3))
	data := append(imagetest.Content(1, 3<<20), mixture(random, 3<<20)...)
	mustRun(t, b.store, stream("release", data))
	// A commit's pieces end with its ranges, so none of them may be taken over.
	mustRun(t, b.store, Config{Name: "commit", Patch: &Patch{Size: int64(len(data)), Read: sparseDisk(data).Read, Confirm: func() error { return nil },
		Data: []index.Range{{Length: 1<<20 + 8192}, {Offset: 1<<20 + 8192, Length: 5<<20 - 8192}}}})
	for _, size := range []int{6 << 20, 5<<20 + 512, 9 << 20} {
		base := b.save("base.raw", data)
		top := b.overlay("top", base, randomWrites(random, 5<<20)...)
		imagetest.QEMU(t, "qemu-img", "resize", "--shrink", top, fmt.Sprint(size))
		want := b.flatten(top)
		must.Pass(t, os.Remove(base))
		for _, name := range []string{"release", "commit"} {
			b.pin(top, name)
			c := b.config(top)
			c.Base, c.FollowBacking = name, false
			for range 2 {
				if unread := b.expect(c, want); (unread > 0) != (name == "release") {
					t.Errorf("on %s, %d bytes were left unread", name, unread)
				}
			}
		}
	}
}

func TestAWrongBaseIsRefused(t *testing.T) {
	b := newBuilder(t, t.TempDir())
	base := b.save("base.raw", imagetest.Content(1, 1<<20))
	b.publishWhole(base)
	mustRun(t, b.store, stream("other", imagetest.Content(2, 1<<20)))
	top := b.overlay("top", base, "write 64k 4k")
	for want, c := range map[string]Config{
		"holds another disk than other": {Options: source.Options{Path: top}, Base: "other"},
		"--base: ":                      {Options: source.Options{Path: top}, Base: "absent"},
		"with a backing file":           {Options: source.Options{Path: base}, Base: "a1"},
	} {
		c.Name, c.Notes = "b", b.notes
		_, _, err := run(t.Context(), b.store, c)
		imagetest.MustSay(t, err, want)
	}
	b.expect(Config{Name: "b", Options: source.Options{Path: top}, Base: "a1", Notes: b.notes}, b.flatten(top))
}

func TestABaseIsNeverTakenOnTheUsersWord(t *testing.T) {
	b := newBuilder(t, t.TempDir())
	first := b.save("rc1.raw", append(imagetest.Content(1, 3<<20), make([]byte, 3<<20)...))
	second := b.overlay("rc2", first, "write -P 2 5M 512")
	top := b.overlay("rc3", second, "write -P 3 1M 4k")
	want := b.flatten(top)
	mustRun(t, b.store, stream("rc1", b.flatten(first)))
	mustRun(t, b.store, stream("rc2", b.flatten(second)))
	refuse := func(base, why string) {
		t.Helper()
		_, _, err := run(t.Context(), b.store, Config{Name: "refused", Options: source.Options{Path: top}, Base: base})
		imagetest.MustSay(t, err, why)
	}
	refuse("rc1", "holds another disk")
	b.expect(Config{Name: "compared", Options: source.Options{Path: top}, Base: "rc2"}, want)
	must.Pass(t, os.Remove(second))
	refuse("rc1", "nothing shows")
	refuse("rc2", "nothing shows")
	b.pin(top, "rc2")
	refuse("rc1", "nothing shows")
	b.expect(Config{Name: "pinned", Options: source.Options{Path: top}, Base: "rc2"}, want)
}

// mountNew makes a file system that can share blocks. It returns its folder, and a way to mount it anew.
func mountNew(t *testing.T, kind, options string) (folder string, remount func()) {
	imagetest.Need(t, "mkfs."+kind)
	device, folder := filepath.Join(t.TempDir(), "device"), t.TempDir()
	must.Pass(t, os.WriteFile(device, nil, 0o600), os.Truncate(device, 512<<20), exec.Command("mkfs."+kind, device).Run())
	mount := func() error { return exec.Command("mount", "-o", options, device, folder).Run() }
	if err := mount(); err != nil {
		t.Skip("needs root, loop devices and ", kind, ": ", err)
	}
	t.Cleanup(func() { must.Pass(t, unix.Unmount(folder, unix.MNT_DETACH)) })
	return folder, func() {
		// Another mount namespace may have kept the file system alive, so its device is copied.
		must.Pass(t, exec.Command("fsfreeze", "--freeze", folder).Run(), exec.Command("cp", device, device+".copy").Run(), exec.Command("fsfreeze", "--unfreeze", folder).Run())
		device += ".copy"
		must.Pass(t, unix.Unmount(folder, unix.MNT_DETACH), mount())
	}
}

func TestReflinkCopiesAreReadOnlyWhereTheyDiffer(t *testing.T) {
	for seed, system := range [][2]string{{"xfs", "loop"}, {"btrfs", "loop"}, {"btrfs", "loop,nodatacow"}} {
		t.Run(system[0], func(t *testing.T) {
			folder, _ := mountNew(t, system[0], system[1])
			b, random := newBuilder(t, folder), rand.New(rand.NewPCG(uint64(seed), 4))
			plain := b.save("plain", append(imagetest.Content(1, 5<<20), mixture(random, 1<<20)...))
			for i, flags := range [][]string{{"-O", "raw"}, {"-O", "qcow2"}, {"-O", "qcow2", "-c"}} {
				last := filepath.Join(folder, fmt.Sprint(i, ".", flags[1]))
				imagetest.QEMU(t, "qemu-img", append([]string{"convert", plain, last}, flags...)...)
				b.publishWhole(last)
				for round := range 3 {
					next, size := filepath.Join(folder, fmt.Sprint(i, "-", round, ".", flags[1])), 5<<20+512*random.IntN(4000)
					must.Pass(t, exec.Command("cp", "--reflink=always", last, next).Run())
					imagetest.QEMU(t, "qemu-img", "resize", "--shrink", "-f", flags[1], next, fmt.Sprint(size))
					b.write(next, randomWrites(random, size)...) // which stay in the page cache
					if flags[1] == "raw" {
						must.Pass(t, exec.Command("fallocate", "--punch-hole", "--offset", fmt.Sprint(random.IntN(size)), "--length", "100000", next).Run())
					}
					b.publishChange(next)
					last = next
				}
			}
		})
	}
}

// Btrfs gives every part of a compressed extent the same address.
func TestBlocksThatHaveMovedWithinAFileAreRead(t *testing.T) {
	for _, system := range [][2]string{{"xfs", "loop"}, {"btrfs", "loop"}, {"btrfs", "loop,compress-force=zstd"}} {
		t.Run(system[0], func(t *testing.T) {
			folder, _ := mountNew(t, system[0], system[1])
			b := newBuilder(t, folder)
			base, clone := must.Get(os.Open(b.save("base.raw", imagetest.Content(1, 2<<20)))), must.Get(os.Create(filepath.Join(folder, "clone.raw")))
			defer base.Close()
			b.publishWhole(base.Name())
			must.Pass(t, unix.IoctlFileClone(int(clone.Fd()), int(base.Fd())),
				unix.IoctlFileCloneRange(int(clone.Fd()), &unix.FileCloneRange{Src_fd: int64(base.Fd()), Src_offset: 1<<20 + 8192, Src_length: 8192, Dest_offset: 1 << 20}),
				clone.Close())
			b.expect(b.config(clone.Name()), must.Get(os.ReadFile(clone.Name())))
		})
	}
}

func TestACopyOfAChangedFileAndAFileOnANewMountAreReadWhole(t *testing.T) {
	folder, remount := mountNew(t, "xfs", "loop,nouuid")
	b := newBuilder(t, folder)
	base, clone := b.save("base.raw", imagetest.Content(1, 2<<20)), filepath.Join(folder, "clone.raw")
	b.publishWhole(base)
	b.write(base, "write 1M 4k")
	must.Pass(t, exec.Command("cp", "--reflink=always", base, clone).Run())
	b.publishWhole(clone)
	b.publishChange(clone)
	remount()
	b.publishWhole(clone)
}
