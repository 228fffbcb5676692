package publish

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
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// saveInMemory makes a file on tmpfs, where the kernel guarantees nothing.
func saveInMemory(t *testing.T, data []byte) string {
	file := must.Get(os.CreateTemp("/dev/shm", "image"))
	t.Cleanup(func() { os.Remove(file.Name()) })
	must.Get(file.Write(data))
	must.Pass(t, file.Close())
	return file.Name()
}

func TestAFileWithAnIdleWriterNeedsAChecksum(t *testing.T) {
	data := content(1, 1<<20)
	for _, path := range []string{writeSparse(t, data), saveInMemory(t, data)} {
		writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
		defer writer.Close()
		mustFail(t, Config{Path: path}, "is open for writing")
		mustDownload(t, Config{Path: path, SHA256: new(piece.Sum(data))}, data)
		mustFail(t, Config{Path: path, SHA256: new(piece.Name)}, "has SHA-256")
	}
}

func TestAnIdleWriterBehindALoopDeviceIsKnown(t *testing.T) {
	path := writeSparse(t, content(1, 1<<20))
	device, writer := attachLoop(t, path, "--read-only"), must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	mustFail(t, Config{Path: device}, path+" is open for writing")
}

// The file gets the right bytes only after the wrong ones have been read for publishing.
func TestAChecksumPinsTheBytesThatArePublished(t *testing.T) {
	right, path := content(1, 1<<20), writeSparse(t, content(2, 1<<20))
	writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	c := whileReading(path, func() { must.Get(writer.WriteAt(right, 0)) })
	c.SHA256 = new(piece.Sum(right))
	mustFail(t, c, "changed while")
}

func TestBytesThatChangeAfterTheChecksumHasPassedThemAreRefused(t *testing.T) {
	const size, at = 8 << 20, 4 << 20
	right := append(content(1, size), make([]byte, size)...)
	path := saveInMemory(t, right[:size])
	must.Pass(t, os.Truncate(path, 2*size))
	in := must.Get(openInput(t.Context(), Config{Path: path, SHA256: new(piece.Sum(right))}))
	defer in.close()
	in.background.Wait()
	must.Pass(t, in.prove(2*size))
	writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	for _, at := range []int64{at, size + at} { // in the data, and in the hole
		must.Get(writer.WriteAt([]byte("other"), at))
		mustSay(t, in.read(make([]byte, sumBytes), at), "changed while")
	}
}

func TestAChangeWhileOnlyTheChecksumIsStillReadingIsRefused(t *testing.T) {
	data := content(1, 1<<20)
	path := writeSparse(t, data)
	in := must.Get(openInput(t.Context(), Config{Path: path, SHA256: new(piece.Sum(data))}))
	defer in.close()
	if _, twice := in.disk.(*rawFile).reader.(*reading); twice {
		t.Skip("needs a TMPDIR on ext4, XFS or Btrfs")
	}
	in.background.Wait()
	in.checks = slices.Insert(in.checks, 1, func(int64) error { return os.WriteFile(path, data, 0o600) })
	mustSay(t, in.prove(in.size), "changed while")
}

func TestAFileThatTheKernelVouchesForIsReadOnce(t *testing.T) {
	path := writeSparse(t, content(1, 1<<20))
	file := must.Get(os.Open(path))
	defer file.Close()
	in := must.Get(openInput(t.Context(), Config{Path: path}))
	defer in.close()
	if w := must.Get(in.watch(file, must.Get(file.Stat()), closingTime)); !fileSystems[w.fileSystem].stampsEveryWrite {
		t.Skip("needs a TMPDIR on ext4, XFS or Btrfs")
	}
	if _, twice := in.disk.(*rawFile).reader.(*reading); twice {
		t.Error("it is to be read twice")
	}
}

// share mounts a folder through sshfs and a local sftp-server, which cache attributes, pages and read-ahead.
func share(t *testing.T, folder string) string {
	const server = "/usr/lib/openssh/sftp-server"
	need(t, "sshfs")
	need(t, server)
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
	data := slices.Concat(content(1, 1<<20), make([]byte, 4<<20), content(2, 1000))
	for name, at := range map[string]int64{"in data": 5000, "in a hole": 3 << 20, "past the end": int64(len(data))} {
		t.Run(name, func(t *testing.T) {
			onServer := writeSparse(t, data)
			path := filepath.Join(share(t, filepath.Dir(onServer)), filepath.Base(onServer))
			mustDownload(t, Config{Path: path}, data)
			mustFail(t, Config{Path: path, Progress: func(p Progress) {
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
	data := content(1, 4096)
	onServer := writeSparse(t, data)
	path := filepath.Join(share(t, filepath.Dir(onServer)), filepath.Base(onServer))
	mustDownload(t, Config{Path: path}, data)
	if age := time.Since(must.Get(os.Stat(path)).ModTime()); age < stillTime {
		t.Errorf("it was published at an age of %v", age)
	}
}

// Holes are not read for publishing, so only the second reading can find that one has been filled.
func TestTheSecondReadingCoversHoles(t *testing.T) {
	path := saveInMemory(t, content(1, 1<<20))
	writer := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	must.Pass(t, writer.Truncate(100<<20))
	file, in := must.Get(os.Open(path)), &input{stop: func() {}}
	defer file.Close()
	defer in.close()
	first := must.Get(in.beginReading(must.Get(in.measure(file)), &watch{file: file, info: must.Get(file.Stat())}))
	must.Pass(t, first.repeat(context.Background()))
	must.Get(writer.WriteAt([]byte("new"), 70<<20))
	mustSay(t, first.repeat(context.Background()), "changed while")
}

func TestAChecksumOfStandardInputStartsAtItsPosition(t *testing.T) {
	data, header := content(1, 20<<20+512), content(2, 100_000)
	defer func(usual *os.File) { os.Stdin = usual }(os.Stdin)
	os.Stdin = must.Get(os.Open(saveInMemory(t, slices.Concat(header, data))))
	defer os.Stdin.Close()
	must.Get(os.Stdin.Read(header))
	disk := crashfs.New(1)
	mustRun(t, disk, Config{Name: "a", Path: "-", SHA256: new(piece.Sum(data))})
	mustHold(t, disk, "a", data)
}
