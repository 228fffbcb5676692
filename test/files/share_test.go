package files

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

// sharing is a host with the image snap, whose parts are memory, state and empty.
type sharing struct {
	*host
	files map[string][]byte
}

func noise(seed byte, length int) []byte {
	data := make([]byte, length)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(data))
	return data
}

func newSharing(t *testing.T) *sharing {
	s := &sharing{downHost(t, *program), map[string][]byte{
		nodeapi.SharedDisk: noise(1, mib), "memory": slices.Concat(noise(2, 6*mib), make([]byte, mib), noise(3, mib)), "state": noise(4, 333), "empty": {},
	}}
	line := "publish " + nodeapi.SharedDisk + " --name snap"
	for name, data := range s.files {
		must.Pass(t, os.WriteFile(filepath.Join(s.Dir, name), data, 0o600))
		if name != nodeapi.SharedDisk {
			line += fmt.Sprintf(" --part %s=%[1]s", name)
		}
	}
	must.Pass(t, s.Up(t.Context()))
	s.run(line)
	return s
}

// attachAs attaches snap for a VM. The test's end takes its share away, whatever has become of its holder.
func (s *sharing) attachAs(vm string) (disk nodeapi.Disk) {
	s.t.Helper()
	must.Pass(s.t, json.Unmarshal([]byte(s.run("attach snap --json --vm "+vm)), &disk))
	if disk.Share == "" {
		s.t.Fatalf("the disk has no share: %+v", disk)
	}
	s.clearAtEnd(disk.Share)
	return disk
}

func (s *sharing) clearAtEnd(share string) {
	s.t.Cleanup(func() {
		for _, holder := range s.holders() {
			_ = unix.Kill(holder.PID, unix.SIGKILL) // it may have ended with its disk
		}
		_, _ = unix.Unmount(share, unix.MNT_DETACH), unix.Rmdir(share) // the test may have left neither
	})
}

func (s *sharing) holders() (found []process.ID) {
	for _, p := range must.Get(procfs.AllProcs()) {
		id := process.Of(p.PID)
		if words := id.Arguments(); slices.Index(words, "hold-share") == 1 && strings.Contains(strings.Join(words, " "), `"`+s.Hosts[0].Data+`"`) {
			found = append(found, id)
		}
	}
	return found
}

func (s *sharing) end(id process.ID) {
	s.t.Helper()
	must.Pass(s.t, unix.Kill(id.PID, unix.SIGKILL))
	s.until("the process has ended", func() bool { return !id.Alive() })
}

func (s *sharing) vm(name string) *nodeapi.Disk {
	return must.Get(nodeapi.Client{Data: s.Hosts[0].Data}.Disk(s.t.Context(), name))
}

func (s *sharing) awaitGone(share string) {
	s.t.Helper()
	s.until("the share has gone", func() bool { return !isListed(share) })
}

// isListed does not touch the share, which would wait for a node that is down.
func isListed(share string) bool {
	return slices.ContainsFunc(must.Get(os.ReadDir(filepath.Dir(share))), func(e os.DirEntry) bool { return e.Name() == filepath.Base(share) })
}

// A mapper is a process that maps a file as a guest's memory is mapped. Faults are its own, since one would stop this process's garbage collector.
type mapper struct {
	*exec.Cmd
	t       *testing.T
	orders  *json.Encoder
	answers *json.Decoder
}

// order has a mapper compare a range of its mapping with a local file's.
type order struct{ From, To int }

const mapperVariable = "SWARMBOOT_TEST_MAPS"

// andWrites ends the options of a mapper that poses as QEMU, and first tries to write to its file.
const andWrites = ",id=writer"

// init is the whole life of a mapper, whose first answer is the file's path. A SIGBUS ends it.
func init() {
	local := os.Getenv(mapperVariable)
	if local == "" {
		return
	}
	debug.SetGCPercent(-1)
	path, access := os.Args[1], unix.O_RDONLY
	if _, options, isQEMU := strings.Cut(path, "mem-path="); isQEMU {
		path, _, _ = strings.Cut(options, ",")
		access = unix.O_RDWR
	}
	want := must.Get(unix.Mmap(must.Get(unix.Open(local, unix.O_RDONLY, 0)), 0, int(must.Get(os.Stat(local)).Size()), unix.PROT_READ, unix.MAP_PRIVATE))
	fd := must.Get(unix.Open(path, access, 0))
	if strings.HasSuffix(os.Args[1], andWrites) {
		if _, err := unix.Write(fd, make([]byte, page)); err == nil {
			panic("the write has succeeded")
		}
	}
	pages := must.Get(unix.Mmap(fd, 0, len(want), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE))
	orders, answers := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	must.Do(answers.Encode(path))
	for o := new(order); orders.Decode(o) == nil; {
		must.Do(answers.Encode(bytes.Equal(pages[o.From:o.To], want[o.From:o.To])))
	}
	os.Exit(0)
}

// startMapper takes a command that runs this program with the file as its argument, and returns once that is mapped.
func (s *sharing) startMapper(cmd *exec.Cmd) (m *mapper, path string) {
	s.t.Helper()
	cmd.Env, cmd.Stderr = append(cmd.Environ(), mapperVariable+"="+filepath.Join(s.Dir, "memory")), os.Stderr
	m = &mapper{cmd, s.t, json.NewEncoder(must.Get(cmd.StdinPipe())), json.NewDecoder(must.Get(cmd.StdoutPipe()))}
	must.Pass(s.t, cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Process.Kill(); go cmd.Wait() }) //nolint:errcheck // it may have ended, or be waiting for a node
	must.Pass(s.t, m.answers.Decode(&path))
	return m, path
}

func (s *sharing) mapperOf(argument string) *mapper {
	s.t.Helper()
	m, _ := s.startMapper(exec.Command(must.Get(os.Executable()), argument))
	return m
}

// job is a mapper under run.
func (s *sharing) job(vm string) (_ *mapper, path string) {
	s.t.Helper()
	cmd := s.command("run snap --vm "+vm+" --", must.Get(os.Executable()), "{part:memory}")
	m, path := s.startMapper(cmd)
	s.clearAtEnd(filepath.Dir(path))
	return m, path
}

func (m *mapper) begin(from, to int) { must.Pass(m.t, m.orders.Encode(order{from, to})) }

func (m *mapper) finish() {
	m.t.Helper()
	var same bool
	if err := m.answers.Decode(&same); err != nil || !same {
		m.t.Fatalf("a mapping has wrong bytes, or its process has ended: %v", err)
	}
}

func (m *mapper) reads(from, to int) { m.t.Helper(); m.begin(from, to); m.finish() }

// losePieces leaves the node with no piece and no origin.
func (s *sharing) losePieces() {
	s.t.Helper()
	must.Pass(s.t, s.Origins.Stop(), s.Hosts.Stop(), os.RemoveAll(filepath.Join(s.Hosts[0].Data, "cache")), s.Hosts.Start())
	s.until("the node is back", func() bool { _, err := (nodeapi.Client{Data: s.Hosts[0].Data}).Disks(s.t.Context()); return err == nil })
}

func (s *sharing) awaitWaitingRead(vm string) {
	s.t.Helper()
	s.until("a read waits in the node", func() bool { return s.vm(vm).Activity.Waiting > 0 })
}

func TestAShareHasTheImagesFilesAndEndsWithItsLastVM(t *testing.T) {
	s := newSharing(t)
	a, b := s.attachAs("a"), s.attachAs("b")
	if again := s.attachAs("a"); a.Share != b.Share || again.Share != a.Share || !slices.Equal(s.vm("a").Parts, a.Parts) || len(a.Parts) != 3 {
		t.Fatalf("the VMs have the parts %v and %v, and the node lists %v", a.Parts, b.Parts, s.vm("a").Parts)
	}
	s.until("the repeated attach has left no holder", func() bool { return len(s.holders()) == 2 })
	for _, part := range a.Parts {
		if part.Path != filepath.Join(a.Share, part.Name) || part.Size != int64(len(s.files[part.Name])) {
			t.Errorf("a part is %+v", part)
		}
	}
	if entries := must.Get(os.ReadDir(a.Share)); len(entries) != len(s.files) {
		t.Errorf("the share has %v", entries)
	}
	s.run("detach a")
	s.until("the first holder has ended", func() bool { return len(s.holders()) == 1 })
	for name, want := range s.files {
		if got := must.Get(os.ReadFile(filepath.Join(a.Share, name))); !bytes.Equal(got, want) {
			t.Errorf("%s has other bytes, %d of them", name, len(got))
		}
	}
	s.run("detach b")
	s.awaitGone(a.Share)
	s.until("the holders have ended", func() bool { return len(s.holders()) == 0 })
}

func TestNothingChangesASharedFile(t *testing.T) {
	s := newSharing(t)
	share := s.attachAs("vm").Share
	path := filepath.Join(share, "memory")
	reader := s.mapperOf(path)
	reader.reads(0, mib)
	fd := must.Get(unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0))
	defer unix.Close(fd)
	failed := func(_ any, err error) error { return err }
	for change, err := range map[string]error{
		"a write":           failed(unix.Write(fd, make([]byte, page))),
		"a shared mapping":  failed(unix.Mmap(fd, 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)),
		"a hole":            unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, page),
		"a truncation":      unix.Ftruncate(fd, 0),
		"an open to write":  failed(unix.Open(path, unix.O_WRONLY, 0)),
		"a change of mode":  unix.Chmod(path, 0o666),
		"a removal":         unix.Unlink(path),
		"a new name":        unix.Rename(path, path+"2"),
		"a new file":        os.WriteFile(path+"2", nil, 0o600),
		"a very long name":  os.WriteFile(share+"/"+strings.Repeat("n", 600), nil, 0o600),
		"a new folder":      unix.Mkdir(path+"2", 0o700),
		"a long attribute":  unix.Setxattr(path, "user.a", make([]byte, 5000), 0),
		"an open that cuts": failed(unix.Open(path, unix.O_RDWR|unix.O_TRUNC, 0)),
	} {
		if err == nil {
			t.Errorf("%s has succeeded", change)
		}
	}
	// N3734: a QEMU's handle is cached, so its write changed the page before it failed.
	s.mapperOf("memory-backend-file,mem-path="+path+andWrites).reads(0, mib)
	if size, err := unix.Getxattr(path, "security.capability", make([]byte, 64)); err == nil {
		t.Errorf("the file shows %d bytes of capabilities", size)
	}
	reader.reads(0, 8*mib)
}

func TestThirtyTwoMappingsShareOneCopy(t *testing.T) {
	s := newSharing(t)
	path := filepath.Join(s.attachAs("vm").Share, "memory")
	var all []*mapper
	var reads int64
	for i := range 32 {
		argument := path
		if i%2 == 1 { // as QEMU before 8.2, which opens it for writing
			argument = "memory-backend-file,id=ram,mem-path=" + path + ",share=off"
		}
		all = append(all, s.mapperOf(argument))
		all[i].reads(0, 8*mib)
		if i == 0 {
			s.until("the first one's reads are counted", func() bool { reads = s.vm("vm").Activity.Reads; return s.vm("vm").Activity.Waiting == 0 })
		}
	}
	var resident, proportional int
	for _, m := range all {
		_, mapping, _ := strings.Cut(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/smaps", m.Process.Pid)))), path)
		for field, sum := range map[string]*int{"\nRss:": &resident, "\nPss:": &proportional} {
			var kib int
			_, rest, _ := strings.Cut(mapping, field)
			must.Get(fmt.Sscan(rest, &kib))
			*sum += kib << 10
		}
	}
	// The kernel may reclaim pages at any time, so the figures are compared with each other.
	if t.Logf("they map %d bytes, which take %d; the first made %d reads, and all %d", resident, proportional, reads, s.vm("vm").Activity.Reads); proportional > 8*mib || resident < 16*proportional {
		t.Errorf("they map %d bytes, which take %d", resident, proportional)
	}
}

func TestAPageFaultWaitsThroughRestartsOfTheNode(t *testing.T) {
	s := newSharing(t)
	m, path := s.job("vm")
	m.reads(0, page)
	s.restart(rig.Group.Stop, func() { m.begin(mib, mib+page) })
	m.finish()

	// The node ends with a read that it has taken from the kernel, which never sends that again.
	for i, end := range []func(rig.Group) error{rig.Group.Kill, rig.Group.Stop} {
		s.losePieces()
		m.begin((3+2*i)*mib, (3+2*i)*mib+page)
		s.awaitWaitingRead("vm")
		s.restart(end, func() {})
		m.finish()
	}
	m.reads(0, 8*mib)
	must.Pass(t, m.Process.Signal(unix.SIGTERM))
	s.awaitGone(filepath.Dir(path))
}

func TestAShareOutlastsItsFirstJobAndEachHolder(t *testing.T) {
	s := newSharing(t)
	first, path := s.job("first")
	second, same := s.job("second")
	if same != path {
		t.Fatalf("the jobs have %s and %s", path, same)
	}
	// Nothing but the second job keeps the mount for a while.
	s.restart(rig.Group.Kill, func() {
		run := process.Of(first.Process.Pid)
		for _, id := range append([]process.ID{run}, run.Descendants()...) {
			_ = unix.Kill(id.PID, unix.SIGKILL) // it may have ended with run
		}
		s.until("the first job has ended", func() bool { return !run.Alive() })
	})
	second.reads(0, mib)

	// Then nothing but the node does, which passes it to the next holder.
	s.attachAs("third")
	third := s.mapperOf(path)
	s.end(s.holders()[0])
	must.Pass(t, second.Process.Signal(unix.SIGTERM))
	_ = second.Wait() // it has been cancelled
	third.reads(2*mib, 3*mib)
	s.attachAs("third")
	s.restart(rig.Group.Kill, func() {})
	third.reads(0, 8*mib)
	s.mapperOf(path).reads(0, 8*mib)
}

func TestAJobThatIsStoppedOverARestartHoldsUpNoOther(t *testing.T) {
	s := newSharing(t)
	first, _ := s.job("first")
	s.restart(rig.Group.Kill, func() {
		must.Pass(t, first.Process.Signal(unix.SIGSTOP))
		must.Pass(t, unix.Waitid(unix.P_PID, first.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
	})
	second, _ := s.job("second")
	second.reads(0, 8*mib)
	must.Pass(t, first.Process.Signal(unix.SIGCONT))
	first.reads(0, 8*mib)
}

func TestADeadShareIsReplaced(t *testing.T) {
	s := newSharing(t)
	share := s.attachAs("vm").Share
	s.restart(rig.Group.Kill, func() { s.end(s.holders()[0]) })
	if _, err := os.ReadFile(share + "/state"); !errors.Is(err, unix.ENOTCONN) {
		t.Fatalf("a share with no holder and no node gave %v", err)
	}
	s.mapperOf(s.attachAs("vm").Share+"/memory").reads(0, 8*mib)
}

func TestAMappingOutlastsItsVMAndKeepsItsImageFromGC(t *testing.T) {
	s := newSharing(t)
	share := s.attachAs("vm").Share
	m := s.mapperOf(share + "/memory")
	s.run("detach vm")
	s.awaitGone(share)
	s.run("rm snap")
	isSpared := func() bool { return strings.Contains(s.run("gc --grace 0"), "snap is still in use") }
	if !isSpared() {
		t.Error("gc has not spared the image")
	}
	m.reads(0, 8*mib)
	s.end(process.Of(m.Process.Pid))
	s.until("gc frees the image", func() bool { return !isSpared() })
}

func TestAKilledProcessDoesNotWaitForItsRead(t *testing.T) {
	s := newSharing(t)
	path := s.attachAs("vm").Share + "/memory"
	survivor := s.mapperOf(path)
	s.losePieces()
	// A direct read is a request of the process's own, which it cannot leave behind.
	killed := exec.Command("dd", "if="+path, "of=/dev/null", "bs=4096", "count=1", "skip=512", "iflag=direct")
	must.Pass(t, killed.Start())
	s.awaitWaitingRead("vm")
	survivor.begin(2*mib, 2*mib+page)
	s.end(process.Of(killed.Process.Pid))
	_ = killed.Wait() // it has been killed
	must.Pass(t, s.Origins.Start())
	survivor.finish()
}

func TestHereJobsThatComeAndGoAtOnceAllGetTheirFiles(t *testing.T) {
	s := newSharing(t)
	var lanes sync.WaitGroup
	for range 6 {
		lanes.Go(func() {
			for range 10 {
				if _, err := probe.Output(s.command("run snap -- cmp {part:state} state")); err != nil {
					t.Error(err)
				}
			}
		})
	}
	lanes.Wait()
	s.awaitGone(filepath.Dir(s.run("run snap -- echo {part:state}")))
}

func TestHereAHolderEndsWithItsNodesFolder(t *testing.T) {
	s := newSharing(t)
	share := s.attachAs("vm").Share
	must.Pass(t, s.Hosts.Stop(), os.RemoveAll(s.Hosts[0].Data))
	s.awaitGone(share)
	s.until("the holder has ended", func() bool { return len(s.holders()) == 0 })
}
