package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// blockSize is how many bytes of a file each recorded hash covers.
const blockSize = 64 << 10

func hashBlocks(data []byte, first int) map[int]string {
	hashes := map[int]string{}
	for block := range slices.Chunk(data, blockSize) {
		hash := check.Zeros
		if len(bytes.TrimLeft(block, "\x00")) > 0 {
			hash = fmt.Sprintf("%x", sha256.Sum256(block))
		}
		hashes[first+len(hashes)] = hash
	}
	return hashes
}

func wholeFile(data []byte) check.File {
	return check.File{Size: int64(len(data)), Blocks: hashBlocks(data, 0)}
}

// saveParts returns the flags that publish an image's parts, and records what its files hold.
func (f *farm) saveParts(image *image) (flags []string) {
	if len(image.parts) == 0 {
		return nil
	}
	dir, files := f.t.TempDir(), check.Files{"": wholeFile(must.Get(io.ReadAll(image.reader())))}
	for name, data := range image.parts {
		must.Pass(f.t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		flags, files[name] = append(flags, "--part", name+"="+filepath.Join(dir, name)), wholeFile(data)
	}
	f.locked(func() { f.record.Published[image.name] = files })
	return flags
}

func (f *farm) noteCopy(c check.Copy, err error) {
	if c.End = f.now(); err != nil {
		c.Failure = err.Error()
	}
	f.locked(func() { f.record.Copies = append(f.record.Copies, c) })
}

// insist repeats a command while it exits 75.
func (f *farm) insist(program string, args ...string) (text string, err error) {
	persist(func() int {
		ctx, cancel := context.WithTimeout(f.t.Context(), timeout())
		defer cancel()
		cmd := probe.Command(ctx, append([]string{program}, args...)...)
		text, err = probe.Output(cmd)
		return cmd.ProcessState.ExitCode()
	})
	return text, err
}

// export records all that a program's export of a name or a tag leaves in its folder.
func (f *farm) export(program, word string) {
	dir := f.t.TempDir()
	c := check.Copy{Span: check.Span{Start: f.now()}, By: "an export", Image: word, Files: check.Files{}, Old: program == f.from}
	text, err := f.insist(program, f.toOrigins("--origins", "export", word, filepath.Join(dir, "out"), "--json")...)
	if err == nil {
		var said struct{ Name, Digest string }
		err = json.Unmarshal([]byte(text), &said)
		c.Image, c.Digest = said.Name, said.Digest
	}
	for _, entry := range must.Get(os.ReadDir(dir)) {
		_, part, _ := strings.Cut(entry.Name(), ".")
		c.Files[part] = wholeFile(must.Get(os.ReadFile(filepath.Join(dir, entry.Name()))))
	}
	f.noteCopy(c, err)
}

// sharer is a job whose command was given {part:memory}. Its guest reads the disk, and it reads the files in that part's folder.
type sharer struct {
	*guest
	folder, digest string
	end            func()
}

// startSharer runs a job on a name or a tag, and records that as an attach.
func (m *machine) startSharer(vm string, c check.Command) *sharer {
	f, s := m.farm, new(sharer)
	var uri, memory, said string
	c.Verb, c.Host = "attach", m.Name
	if !persist(func() int {
		ctx, kill := context.WithTimeout(context.Background(), 10*timeout())
		run := f.desk.Command(ctx, "run", c.Name+c.Tag, "--vm", vm, "--data", m.Data, "--", "sh", "-c", `echo "$SWARMBOOT_URI" "$0"; read end; true`, "{part:memory}")
		input, output, job := must.Get(run.StdinPipe()), must.Get(run.StdoutPipe()), new(check.Job)
		done := f.listen(run, job)
		c.Start = f.now()
		must.Pass(f.t, run.Start())
		s.end = sync.OnceFunc(func() {
			_, _ = input.Close(), run.Wait() // the scenes give it trouble, for which it may fail
			kill()
			done()
		})
		f.t.Cleanup(s.end)
		if _, err := fmt.Fscan(output, &uri, &memory); err == nil {
			return 0
		}
		s.end()
		said = job.Said
		return run.ProcessState.ExitCode()
	}) {
		f.t.Fatalf("the job %s did not start: %s", vm, said)
	}
	disk := must.Get(nodeapi.Client{Data: m.Data}.Disk(f.t.Context(), vm))
	c.End, c.Got, c.Digest = f.now(), disk.Image, disk.Digest.String()
	s.guest = m.guestOf(f.images[slices.IndexFunc(f.images, func(i *image) bool { return i.name == c.Got })], vm, vm)
	s.uri, s.folder, s.digest = uri, filepath.Dir(memory), c.Digest
	s.disk.Attached, s.disk.Greedy = c.Span, true // so that no read has a deadline
	f.locked(func() {
		f.record.Commands, f.record.Disks = append(f.record.Commands, c), append(f.record.Disks, &s.disk)
	})
	return s
}

// readFiles records the same blocks of each shared file. Other processes read them, so that a read that hangs cannot hang the test.
func (s *sharer) readFiles(first, count int) {
	f := s.host.farm
	c := check.Copy{Span: check.Span{Start: f.now()}, By: "the job " + s.vm, Image: s.disk.Image, Digest: s.digest, Files: check.Files{}}
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*timeout())
	defer cancel()
	listing, err := probe.Output(probe.Command(ctx, "find", s.folder, "-type", "f", "-printf", `%f %s\n`))
	lines := slices.Sorted(strings.Lines(listing))
	for _, line := range lines {
		var name string
		var file check.File
		must.Get(fmt.Sscan(line, &name, &file.Size))
		data, failure := probe.Command(ctx, "dd", "if="+filepath.Join(s.folder, name), "iflag=fullblock", "status=none",
			fmt.Sprint("bs=", blockSize), fmt.Sprint("skip=", first), fmt.Sprint("count=", count)).CombinedOutput()
		if want := max(0, min(int64(count)*blockSize, file.Size-int64(first)*blockSize)); failure != nil || int64(len(data)) != want {
			err = fmt.Errorf("%s gave %d bytes of %d, ending in %q: %w", name, len(data), want, data[max(0, len(data)-100):], failure)
		}
		file.Blocks = hashBlocks(data, first)
		c.Files[strings.TrimPrefix(name, nodeapi.SharedDisk)] = file
	}
	f.noteCopy(c, err)
}

// readAll reads every byte of the files, and of the job's own disk.
func (s *sharer) readAll() {
	s.readFiles(0, 2*memorySize/blockSize)
	s.scan(s.host.farm.t.Context(), s.disk.Sectors, 1, 512)
}

// awaitStall waits until the node has taken a read of the files, and has found no piece for it. The job's trouble must name the part (N3640).
func (s *sharer) awaitStall() {
	t := s.host.farm.t
	closely().Until(t, "a read of the shared files waits", func() bool {
		disk, err := nodeapi.Client{Data: s.host.Data}.Disk(t.Context(), s.vm)
		return err == nil && slices.ContainsFunc(disk.Trouble, func(trouble nodeapi.Trouble) bool { return strings.Contains(trouble.Message, "the part memory") })
	})
}
