package overlay

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/platform/checksum"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func edit(t *testing.T, disk vfs.FS, name string, change func([]byte) []byte) {
	path := filepath.Join(dir, name)
	data, err := vfs.ReadFile(disk, path)
	must.Pass(t, err)
	must.Pass(t, vfs.ReplaceFile(disk, path, change(data), 0o600))
}

func flip(at int64) func([]byte) []byte {
	return func(p []byte) []byte {
		p[at] ^= 0x10
		return p
	}
}

// expectRightOrError reads a damaged overlay, before and after compacting it.
func expectRightOrError(t *testing.T, disk vfs.FS, want []byte) {
	t.Helper()
	d, err := open(disk, dir, image, diskSize, tiny)
	if errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		return
	}
	must.Pass(t, err)
	defer stepwise(d).Close()
	for range 2 {
		got := make([]byte, 2048)
		for at := 0; at < diskSize; at += len(got) {
			if !d.TryReadAt(got, int64(at)) {
				err = d.ReadAt(t.Context(), got, int64(at))
			} else {
				err = nil
			}
			if !errors.Is(err, ErrDamaged) && !bytes.Equal(got, want[at:at+len(got)]) {
				t.Fatalf("wrong bytes at %d, with error %v", at, err)
			}
		}
		_, err = d.compact(1 << 30)
		must.Pass(t, err)
	}
}

func TestDamageNeverGivesWrongBytes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	disk, h := created(t, 1), newHistory(blankDisk())
	d := stepwise(opened(t, disk, tiny))
	defer d.Close()
	must.Pass(t, h.run(d, 3, 60))
	d.policy.slack = 1 << 20 // leave a tail of several segments
	must.Pass(t, h.run(d, 4, 15), d.Flush())
	entries, err := disk.ReadDir(dir)
	must.Pass(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		must.Pass(t, err)
		for at := int64(0); at < info.Size(); at += 1 + at%397 {
			for _, change := range []func([]byte) []byte{flip(at), func(p []byte) []byte { return p[:at] }} {
				damaged := disk.Kill()
				edit(t, damaged, entry.Name(), change)
				expectRightOrError(t, damaged, h.latest())
			}
		}
		damaged := disk.Kill()
		must.Pass(t, damaged.Remove(filepath.Join(dir, entry.Name())))
		expectRightOrError(t, damaged, h.latest())
	}
}

const firstSegment = "0000000000000000.log"

func twoFlushedWrites(t *testing.T) *crashfs.FS {
	disk := created(t, 1)
	d := opened(t, disk, tiny)
	must.Pass(t, d.WriteAt(noise(1, 512), 0), d.Flush(), d.WriteAt(noise(2, 512), 512), d.Close())
	return disk
}

func saltOf(t *testing.T, disk vfs.FS) salt {
	p, err := vfs.ReadFile(disk, filepath.Join(dir, checkpointName))
	must.Pass(t, err)
	return salt(le.Uint32(p[12:]))
}

func TestLaterRecordsProveDamageWhenTheMarkLags(t *testing.T) {
	disk := twoFlushedWrites(t)
	edit(t, disk, markName, func([]byte) []byte { return saltOf(t, disk).encodeMark(0) })
	edit(t, disk, firstSegment, flip(100))
	for range 2 { // a refusal destroys no evidence
		if _, err := Open(disk, dir, image, Options{}); !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	}
}

func TestDamagedDataFailsAloneUntilOverwritten(t *testing.T) {
	disk := twoFlushedWrites(t)
	edit(t, disk, firstSegment, flip(100))
	d, p := opened(t, disk, tiny), make([]byte, 512)
	defer d.Close()
	if err := d.ReadAt(t.Context(), p, 0); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	must.Pass(t, d.ReadAt(t.Context(), p, 512), d.WriteAt(p, 0))
	expectContents(t, d, append(bytes.Repeat(noise(2, 512), 2), blankDisk()[1024:]...))
}

func resum(p []byte) []byte {
	n := len(p) - sumSize
	return checksum.Castagnoli.Append(p[:n:n], 0)
}

func TestOpenRefusesWhatItCannotServe(t *testing.T) {
	disk := created(t, 1)
	if _, err := Open(disk, "/elsewhere", image, Options{}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing overlay: %v", err)
	}
	for _, o := range []Options{{Size: baseSize - 1}, {Limit: -1}} {
		if _, err := Open(disk, dir, image, o); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
	edit(t, disk, checkpointName, func(p []byte) []byte { return resum(flip(8)(p)) })
	if _, err := Open(disk, dir, image, Options{}); err == nil || !strings.Contains(err.Error(), "version 18") {
		t.Errorf("another version: %v", err)
	}
}

// Each folder in testdata is what that version wrote for this workload. Every later version must read it.
func TestEveryVersionStillOpens(t *testing.T) {
	h, scratch := newHistory(blankDisk()), created(t, 1)
	d := stepwise(opened(t, scratch, tiny))
	must.Pass(t, h.run(d, 5, 40), d.Close())
	for _, version := range []string{"v1", "v2"} {
		copied := t.TempDir()
		must.Pass(t, os.CopyFS(copied, os.DirFS(filepath.Join("testdata", version))))
		for range 2 { // the first time brings it to the present version
			d, err := Open(vfs.OS, copied, image, Options{Size: diskSize})
			must.Pass(t, err)
			expectContents(t, d, h.latest())
			must.Pass(t, d.Close())
		}
	}
}

// FuzzRecord replays any bytes as the log, with the first header's checksum made right.
func FuzzRecord(f *testing.F) {
	const s = salt(7)
	f.Add(s.encode(nil, 0, header{kind: kindData, off: 100, length: 5000}, noise(1, 5000)))
	f.Add(s.encode(nil, 0, header{kind: kindZero, off: 1, length: 1 << 40}, nil))
	f.Fuzz(func(t *testing.T, log []byte) {
		if log = bytes.Clone(log); len(log) >= headerSize {
			le.PutUint32(log[36:], s.at(0).Sum(log[:36]))
		}
		disk := created(t, 1)
		edit(t, disk, checkpointName, func([]byte) []byte { return encode(t, checkpoint{version: formatVersion, salt: s}) })
		edit(t, disk, markName, func([]byte) []byte { return s.encodeMark(0) })
		must.Pass(t, vfs.ReplaceFile(disk, filepath.Join(dir, firstSegment), log, 0o600))
		d, err := open(disk, dir, image, diskSize, tiny)
		if errors.Is(err, ErrDamaged) {
			return
		}
		must.Pass(t, err)
		found := contents(t, d)
		must.Pass(t, d.Close())
		expectSectorsFrom(t, recovered(t, disk, tiny), found)
	})
}

func encode(t testing.TB, c checkpoint, extents ...extent) []byte {
	var encoded bytes.Buffer
	_, err := c.writeTo(&encoded, func(visit func(extent) error) (err error) {
		for _, e := range extents {
			err = errors.Join(err, visit(e))
		}
		return err
	})
	must.Pass(t, err)
	return encoded.Bytes()
}

func FuzzCheckpoint(f *testing.F) {
	c := checkpoint{version: formatVersion, end: 9000, segments: segments{{start: 0, end: 9000}}}
	f.Add(encode(f, c, extent{off: 0, end: 100, body: headerSize, size: 5000}, extent{off: 100, end: 200}))
	f.Fuzz(func(t *testing.T, p []byte) {
		if len(p) >= sumSize {
			p = resum(p)
		}
		var extents []extent
		c, err := readCheckpoint(bytes.NewReader(p), int64(len(p)), func(e extent) { extents = append(extents, e) })
		if err == nil && !bytes.Equal(encode(t, c, extents...), p) {
			t.Fatal("the checkpoint does not encode as it was")
		}
	})
}

// A power loss can mix a record with a failed attempt that it overwrote.
func TestAHeaderTakesOnlyItsOwnBody(t *testing.T) {
	disk := created(t, 1)
	d := opened(t, disk, tiny)
	must.Pass(t, d.Close())
	failed := d.salt.encode(nil, 0, header{kind: kindData, off: 0, length: 512}, noise(1, 512))
	next := d.salt.encode(nil, 0, header{kind: kindData, off: 512, length: 512}, noise(2, 512))
	must.Pass(t, vfs.ReplaceFile(disk, filepath.Join(dir, firstSegment), append(next[:headerSize], failed[headerSize:]...), 0o600))
	expectSectorsFrom(t, recovered(t, disk, tiny), blankDisk())
}
