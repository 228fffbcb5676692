package history

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// jobScript hands its disk to the test, and exits with the code that it reads. Like QEMU, it exits with 0 when it is told to stop.
const jobScript = `trap 'exit 0' TERM INT HUP; echo "$SWARMBOOT_URI"; read code; exit "$code"`

// endings are the ways in which a job ends. Only the first passes.
var endings = []func(run *exec.Cmd, input io.Writer){
	func(_ *exec.Cmd, input io.Writer) { fmt.Fprintln(input, 0) },
	func(_ *exec.Cmd, input io.Writer) { fmt.Fprintln(input, 3) },
	func(run *exec.Cmd, _ io.Writer) { _ = run.Process.Signal(syscall.SIGTERM) },
	func(run *exec.Cmd, _ io.Writer) { _ = syscall.Kill(-run.Process.Pid, syscall.SIGTERM) },
	func(run *exec.Cmd, _ io.Writer) { _ = run.Process.Kill() },
}

// power is a host's supply, with which its jobs end.
type power struct {
	context.Context
	cut context.CancelFunc
}

func (m *machine) supply() context.Context {
	m.farm.mu.Lock()
	defer m.farm.mu.Unlock()
	if m.power.Context == nil || m.power.Err() != nil {
		m.power.Context, m.power.cut = context.WithCancel(m.farm.t.Context())
	}
	return m.power.Context
}

func (m *machine) killJobs() {
	m.supply()
	m.farm.locked(func() { m.power.cut() })
}

// runJobs gives one disk after another to `run`, and follows each until it has gone. Some that were kept are resumed.
func (m *machine) runJobs(ctx context.Context) {
	f, random := m.farm, m.farm.random("jobs "+m.Name)
	for n := 0; retry.Sleep(ctx, 100*time.Millisecond); n++ {
		vm := fmt.Sprint(m.Name, "-job-", n)
		g := m.guestOf(f.pickImage(random), vm, vm)
		g.readers = 2
		for resume := false; ; resume = true {
			j := &check.Job{Host: m.Name, VM: vm, KeepOnFailure: random.IntN(3) > 0, WasKept: resume, TTL: between(random, time.Second, 3*time.Second)}
			if !g.runJob(j) {
				break
			}
			f.locked(func() { f.record.Jobs = append(f.record.Jobs, j) })
			if kept := g.follow(j, random.IntN(3) == 0); !kept {
				break
			}
		}
		f.locked(func() { f.record.Disks = append(f.record.Disks, &g.disk) })
	}
}

// runJob reports whether the command started. If not, a disk that was made all the same is left to its time to live.
func (g *guest) runJob(j *check.Job) bool {
	f, supply := g.host.farm, g.host.supply()
	run := f.desk.Command(supply, "run", g.disk.Image, "--vm", g.vm, "--data", g.host.Data, "--ttl", j.TTL.String(),
		fmt.Sprint("--keep-on-failure=", j.KeepOnFailure), fmt.Sprint("--resume=", j.WasKept), "--", "sh", "-c", jobScript)
	input, inErr := run.StdinPipe()
	output, outErr := run.StdoutPipe()
	defer f.listen(run, j)()
	began := f.now()
	if errors.Join(inErr, outErr, run.Start()) != nil {
		return false
	}
	if _, err := fmt.Fscan(bufio.NewReader(output), &g.uri); err != nil {
		_ = run.Wait()
		return false
	}
	if !j.WasKept {
		g.disk.Attached = check.Span{Start: began, End: f.now()}
	}
	j.LastDial = began
	life, end := context.WithTimeout(supply, between(g.random, time.Second, 3*time.Second))
	defer end()
	for retry.Sleep(life, 20*time.Millisecond) {
		g.visit(life, g.uri, func(client lines) {
			j.LastDial = client[0].dialled
			for alive := g.readBack(client); alive && retry.Sleep(life, 100*time.Millisecond); {
				alive = g.round(client, g.plan())
			}
		})
	}
	g.sight(j, check.Span{})
	ending := g.random.IntN(len(endings))
	j.Passed, j.Ending.Start = ending == 0, f.now()
	endings[ending](run, input)
	_ = run.Wait()
	j.Ending.End, j.Exit = f.now(), run.ProcessState.ExitCode()
	if j.PowerLost = supply.Err() != nil; j.PowerLost {
		j.Ending.Start = began
	}
	return true
}

// listen has run write its messages to a file, since a pipe would hold Wait up while a killed run's command lives. The job gets them at done.
func (f *farm) listen(run *exec.Cmd, j *check.Job) (done func()) {
	file := must.Get(os.CreateTemp(f.t.TempDir(), "said"))
	run.Stderr = file
	return func() {
		j.Said = string(must.Get(os.ReadFile(file.Name())))
		must.Do(file.Close())
	}
}

// visit connects once, if it can: a job's disk may rightly have gone.
func (g *guest) visit(ctx context.Context, uri string, use func(lines)) (connected bool) {
	dialled := g.host.farm.now()
	client, err := dialDisk(ctx, uri)
	if err == nil {
		use(lines{{Disk: client, dialled: dialled}})
		client.Close()
	}
	return err == nil
}

// sight asks the node about a job's disk. The state is "" if the node does not answer.
func (g *guest) sight(j *check.Job, lastUse check.Span) (check.State, nodeapi.Disk) {
	f := g.host.farm
	s := check.Sighting{Span: check.Span{Start: f.now()}, State: check.Gone, LastUse: lastUse}
	disks, err := nodeapi.Client{Data: g.host.Data}.Disks(f.t.Context())
	if err != nil {
		return "", nodeapi.Disk{}
	}
	var disk nodeapi.Disk
	if i := slices.IndexFunc(disks, func(d nodeapi.Disk) bool { return d.VM == g.vm }); i >= 0 {
		if disk, s.State = disks[i], check.Held; disk.Kept {
			s.State = check.Kept
		}
	}
	s.End = f.now()
	j.Sightings = append(j.Sightings, s)
	return s.State, disk
}

// follow watches the disk of a job that has ended, and reads it back if it is kept. It returns when the disk has gone,
// or earlier if it is to be resumed.
func (g *guest) follow(j *check.Job, resume bool) (kept bool) {
	f := g.host.farm
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*timeout())
	defer cancel()
	var lastUse check.Span
	for read := false; retry.Sleep(ctx, 100*time.Millisecond); {
		switch state, disk := g.sight(j, lastUse); {
		case state == check.Gone:
			return false
		case state != check.Kept:
		case !read || disk.Clients > 0: // a node that missed the hanging up takes this process for an idle guest
			began := f.now()
			g.kept = true
			if g.visit(ctx, disk.URI, func(client lines) { read = g.readBack(client) }) {
				lastUse = check.Span{Start: began, End: f.now()}
			}
			g.kept = false
		case resume:
			return true
		}
	}
	f.t.Errorf("the disk of %s never went", g.vm)
	return false
}
