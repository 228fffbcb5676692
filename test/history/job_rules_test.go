package history

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// TestPromisesHoldForTheRulesOfJobs stages what a random run never reaches: a job that outlives a loss of its host's unsynced
// writes (X7), one that leaves a guest on its disk (X121), and the commit of a disk that has lost a write (N2603).
func TestPromisesHoldForTheRulesOfJobs(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 1
	for name, c := range map[string]struct {
		scene func(*machine)
		rules []string
	}{
		"power loss": {(*machine).losePowerUnderPlainJob, []string{"flushed writes that met a power loss"}},
		"guest left": {(*machine).leaveGuestOnDisk, []string{"jobs that left a guest"}},
		"commits":    {(*machine).commitAfterLosses, []string{"builds that were published", "builds whose guest was let down"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, s)
			f.release(0)
			c.scene(f.hosts[0])
			expectKept(t, check.Check(&f.record), c.rules...)
		})
	}
}

// plainJob runs a job with no flag through a scene, and then has its command exit with 0. The job needs none of its host's power.
func (m *machine) plainJob(vm string, scene func(*guest, *check.Job)) {
	f, began := m.farm, m.farm.now()
	g, j := m.guestOf(f.newest(), vm, vm), &check.Job{Host: m.Name, VM: vm, Passed: true}
	run := f.desk.Command(f.t.Context(), "run", g.disk.Image, "--vm", vm, "--data", m.Data, "--", "sh", "-c", jobScript)
	input, output := must.Get(run.StdinPipe()), must.Get(run.StdoutPipe())
	defer f.listen(run, j)()
	must.Pass(f.t, run.Start())
	must.Get(fmt.Fscan(bufio.NewReader(output), &g.uri))
	g.readers, g.disk.Attached = 2, check.Span{Start: began, End: f.now()}
	g.disk.Greedy = true // the random run judges the deadline
	scene(g, j)
	j.LastDial, j.Ending.Start = f.now(), f.now()
	fmt.Fprintln(input, 0)
	_ = run.Wait() // the record has its code
	j.Ending.End, j.Exit = f.now(), run.ProcessState.ExitCode()
	g.sight(j, check.Span{})
	f.locked(func() { f.record.Jobs, f.record.Disks = append(f.record.Jobs, j), append(f.record.Disks, &g.disk) })
}

func (m *machine) losePowerUnderPlainJob() {
	m.plainJob("plain", func(g *guest, _ *check.Job) {
		g.writeHotSectors()
		m.loseAllUnsynced()
		g.scan(m.farm.t.Context(), hotSectors, 1, 1)
	})
}

// leaveGuestOnDisk has the test's process, which is older than any job, stay on the disk or hang up. Once it has, no restart
// of the node may fail the job. The random run cannot judge that, since a guest does not learn when the node has noted its hang-up.
func (m *machine) leaveGuestOnDisk() {
	m.plainJob("restarted", func(g *guest, _ *check.Job) {
		g.writeHotSectors()
		m.awaitNoMarker(g.vm)
		must.Pass(m.farm.t, m.end(rig.Group.Kill, false), m.start(check.Life{}))
	})
	for _, stays := range []bool{false, true} {
		m.plainJob(fmt.Sprint("stays-", stays), func(g *guest, j *check.Job) {
			client := g.connect(g.uri)
			g.round(client, []check.Op{{Kind: check.Write, Count: 8}})
			if j.GuestLeft = stays; stays {
				m.farm.t.Cleanup(client.close)
			} else {
				client.close()
			}
		})
	}
}

// commitAfterLosses commits a sound disk, one whose write has failed, and one whose folder has gone back to before a flushed write.
func (m *machine) commitAfterLosses() {
	f := m.farm
	commit := func(vm string, limit int64, scene func(*guest, *check.Build)) {
		g := m.newGuest(f.newest(), vm, vm, limit)
		g.disk.Greedy = true
		b := &check.Build{VM: vm, Disks: []*check.Disk{&g.disk}}
		g.writeHotSectors()
		scene(g, b)
		_, err := probe.Output(f.desk.Command(f.t.Context(), f.toOrigins("--to", "commit", vm, "--name", vm, "--data", m.Data)...))
		if exit, failed := errors.AsType[*exec.ExitError](err); failed {
			b.Exit = exit.ExitCode()
		}
		_, err = m.Attach(f.t.Context(), vm, "of-"+vm)
		state, _ := g.sight(new(check.Job), check.Span{})
		b.Published, b.Kept = err == nil, state != check.Gone
		f.locked(func() { f.record.Builds, f.record.Disks = append(f.record.Builds, b), append(f.record.Disks, &g.disk) })
	}
	commit("sound", 0, func(*guest, *check.Build) {})
	commit("overfilled", overlayLimit, func(g *guest, _ *check.Build) {
		g.visit(f.t.Context(), g.uri, func(client lines) { overfill(g, client) })
	})
	commit("rewound", 0, func(g *guest, b *check.Build) {
		folder, older := filepath.Join(m.Data, "vms", g.vm), m.Data+".older"
		whileDown := func(stop func(rig.Group) error, change func(*machine) error) {
			m.awaitNoMarker(g.vm)
			must.Pass(f.t, m.end(stop, false), m.change(change), m.start(check.Life{}))
		}
		whileDown(rig.Group.Stop, func(*machine) error { return os.CopyFS(older, os.DirFS(folder)) })
		g.writeHotSectors()
		whileDown(rig.Group.Kill, func(*machine) error { return errors.Join(os.RemoveAll(folder), os.Rename(older, folder)) })
		b.Rewound = true
	})
}
