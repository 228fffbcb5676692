package source

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/sandbox"
	"swarmboot/test/slow"
)

func TestAFileWithAnIdleWriterNeedsAChecksum(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	for _, path := range []string{imagetest.WriteSparse(t, data), imagetest.SaveInMemory(t, data)} {
		writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
		defer writer.Close()
		mustFail(t, Request{Path: path}, "is open for writing")
		mustDownload(t, Request{Path: path, SHA256: new(piece.Sum(data))}, data)
		mustFail(t, Request{Path: path, SHA256: new(piece.Name)}, "has SHA-256")
	}
}

func TestAnIdleWriterBehindALoopDeviceIsKnown(t *testing.T) {
	path := imagetest.WriteSparse(t, imagetest.Content(1, 1<<20))
	device, writer := sandbox.LoopDevice(t, path, "--read-only"), must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	mustFail(t, Request{Path: device}, path+" is open for writing")
}

// The file gets the right bytes only after the wrong ones have been read for publishing.
func TestAChecksumPinsTheBytesThatArePublished(t *testing.T) {
	right, path := imagetest.Content(1, 1<<20), imagetest.WriteSparse(t, imagetest.Content(2, 1<<20))
	writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	c := whileReading(path, func() { must.Get(writer.WriteAt(right, 0)) })
	c.SHA256 = new(piece.Sum(right))
	mustFail(t, c, "changed while")
}

func TestBytesThatChangeAfterTheChecksumHasPassedThemAreRefused(t *testing.T) {
	const size, at = 8 << 20, 4 << 20
	right := append(imagetest.Content(1, size), make([]byte, size)...)
	path := imagetest.SaveInMemory(t, right[:size])
	must.Pass(t, os.Truncate(path, 2*size))
	in := must.Get(Open(t.Context(), Options{Path: path, SHA256: new(piece.Sum(right))}))
	defer in.Close()
	in.background.Wait()
	must.Pass(t, in.Prove(2*size))
	writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	for _, at := range []int64{at, size + at} { // in the data, and in the hole
		must.Get(writer.WriteAt([]byte("other"), at))
		imagetest.MustSay(t, in.Disk.Read(make([]byte, sumBytes), at), "changed while")
	}
}

func TestAChangeWhileOnlyTheChecksumIsStillReadingIsRefused(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	path := imagetest.WriteSparse(t, data)
	in := must.Get(Open(t.Context(), Options{Path: path, SHA256: new(piece.Sum(data))}))
	defer in.Close()
	if _, twice := in.Disk.(*rawFile).reader.(*reading); twice {
		t.Skip("needs a TMPDIR on ext4, XFS or Btrfs")
	}
	in.background.Wait()
	in.checks = slices.Insert(in.checks, 1, func(int64) error { return os.WriteFile(path, data, 0o600) })
	imagetest.MustSay(t, in.Prove(in.Size), "changed while")
}

func TestAFileThatTheKernelVouchesForIsReadOnce(t *testing.T) {
	path := imagetest.WriteSparse(t, imagetest.Content(1, 1<<20))
	file := must.Get(os.Open(path))
	defer file.Close()
	in := must.Get(Open(t.Context(), Options{Path: path}))
	defer in.Close()
	if w := must.Get(in.watch(file, must.Get(file.Stat()), closingTime)); !fileSystems[w.fileSystem].stampsEveryWrite {
		t.Skip("needs a TMPDIR on ext4, XFS or Btrfs")
	}
	if _, twice := in.Disk.(*rawFile).reader.(*reading); twice {
		t.Error("it is to be read twice")
	}
}

// share mounts a folder through sshfs and a local sftp-server, which cache attributes, pages and read-ahead.
func share(t *testing.T, folder string) string {
	const server = "/usr/lib/openssh/sftp-server"
	imagetest.Need(t, "sshfs")
	imagetest.Need(t, server)
	mount, command := t.TempDir(), saveAs(t, "ssh", []byte("#!/bin/sh\nexec "+server+"\n"))
	must.Pass(t, os.Chmod(command, 0o700))
	if err := exec.Command("sshfs", "-o", "ssh_command="+command, "server:"+folder, mount).Run(); err != nil {
		t.Skip("needs FUSE: ", err)
	}
	t.Cleanup(func() { must.Pass(t, exec.Command("fusermount3", "-uz", mount).Run()) })
	return mount
}

func TestAChangeOnAFileServerIsNoticed(t *testing.T) {
	slow.Test(t)
	data := slices.Concat(imagetest.Content(1, 1<<20), make([]byte, 4<<20), imagetest.Content(2, 1000))
	for name, at := range map[string]int64{"in data": 5000, "in a hole": 3 << 20, "past the end": int64(len(data))} {
		t.Run(name, func(t *testing.T) {
			onServer := imagetest.WriteSparse(t, data)
			path := filepath.Join(share(t, filepath.Dir(onServer)), filepath.Base(onServer))
			mustDownload(t, Request{Path: path}, data)
			mustFail(t, Request{Path: path, Progress: func(p Progress) {
				if p.Done == p.Total {
					before, writer := must.Get(os.Stat(onServer)), must.Get(os.OpenFile(onServer, os.O_WRONLY, 0))
					must.Get(writer.WriteAt([]byte("new"), at))
					must.Pass(t, writer.Close(), os.Chtimes(onServer, before.ModTime(), before.ModTime()))
				}
			}}, "changed while")
		})
	}
}

func TestAFreshFileOnAServerIsWatchedLongEnoughToMeetASlowWriter(t *testing.T) {
	slow.Test(t)
	data := imagetest.Content(1, 4096)
	onServer := imagetest.WriteSparse(t, data)
	path := filepath.Join(share(t, filepath.Dir(onServer)), filepath.Base(onServer))
	mustDownload(t, Request{Path: path}, data)
	if age := time.Since(must.Get(os.Stat(path)).ModTime()); age < stillTime {
		t.Errorf("it was published at an age of %v", age)
	}
}

// Holes are not read for publishing, so only the second reading can find that one has been filled.
func TestTheSecondReadingCoversHoles(t *testing.T) {
	path := imagetest.SaveInMemory(t, imagetest.Content(1, 1<<20))
	writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	must.Pass(t, writer.Truncate(100<<20))
	file, in := must.Get(os.Open(path)), &Input{stop: func() {}}
	defer file.Close()
	defer in.Close()
	first := must.Get(in.beginReading(must.Get(in.measure(file)), &watch{file: file, info: must.Get(file.Stat())}))
	must.Pass(t, first.repeat(context.Background()))
	must.Get(writer.WriteAt([]byte("new"), 70<<20))
	imagetest.MustSay(t, first.repeat(context.Background()), "changed while")
}

func TestAChecksumOfStandardInputStartsAtItsPosition(t *testing.T) {
	data, header := imagetest.Content(1, 20<<20+512), imagetest.Content(2, 100_000)
	defer func(usual *os.File) { os.Stdin = usual }(os.Stdin)
	os.Stdin = must.Get(os.Open(imagetest.SaveInMemory(t, slices.Concat(header, data))))
	defer os.Stdin.Close()
	must.Get(os.Stdin.Read(header))
	disk := crashfs.New(1)
	mustRun(t, disk, Request{Name: "a", Path: "-", SHA256: new(piece.Sum(data))})
	imagetest.MustHold(t, disk, "a", data)
}
