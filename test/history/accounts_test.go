package history

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// overDeadline is how long a guest waits in these scenes.
const overDeadline = 4 * time.Second

// TestPromisesHoldForWaitsThatNeverEnd has jobs fail because the farm kept them waiting, and records what the farm says of each (N2621, X14).
func TestPromisesHoldForWaitsThatNeverEnd(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 1
	const unanswered, paused = "jobs that failed after an unanswered read", "jobs that failed after a pause of their node"
	for name, scene := range map[string]struct {
		play func(*waiter)
		rule string
	}{
		"a guest gives up on a read":              {func(w *waiter) { w.withoutOrigins(true) }, unanswered},
		"a job ends while its read waits":         {func(w *waiter) { w.withoutOrigins(false) }, unanswered},
		"a guest gives up on its paused node":     {(*waiter).giveUpOnPausedNode, paused},
		"reads come at the end of a node's pause": {(*waiter).readAsPauseEnds, paused},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, s)
			f.runWaiter(scene.play)
			expectKept(t, check.Check(&f.record), scene.rule)
		})
	}
}

// waiter is a job whose guest is kept waiting.
type waiter struct {
	check.Account
	*machine
	client *nbd.Client
	reads  sync.WaitGroup
	late   atomic.Int64
	mend   func() // ends a fault that outlasts the job
}

// runWaiter plays a scene on an image that the host cannot hold, and then fails the job.
func (f *farm) runWaiter(scene func(*waiter)) {
	t, host := f.t, f.hosts[0]
	must.Pass(t, host.end(rig.Group.Stop, false), f.publish(t.Context(), f.newImageOf(0, 256<<20)))
	host.cacheSize, host.Flags = smallCache, append(host.Flags, "--cache-size", fmt.Sprint(smallCache))
	must.Pass(t, host.start(check.Life{}))

	w, began := &waiter{Account: check.Account{VM: "waiter", Words: map[string]string{}}, machine: host, mend: func() {}}, time.Now()
	run := f.desk.Command(t.Context(), "run", f.newest().name, "--vm", w.VM, "--data", host.Data, "--", "sh", "-c", jobScript)
	input, output, log := must.Get(run.StdinPipe()), bufio.NewScanner(must.Get(run.StdoutPipe())), must.Get(run.StderrPipe())
	must.Pass(t, run.Start())
	if !output.Scan() {
		t.Fatalf("the job did not start: %s", must.Get(io.ReadAll(log)))
	}
	w.client = must.Get(nbd.Dial(t.Context(), output.Text()))
	scene(w)
	for _, view := range []string{"status", "vms"} {
		w.Words[view] = w.say(view, "--data", host.Data)
	}
	fmt.Fprintln(input, 1)
	w.Words["run"] = string(must.Get(io.ReadAll(log)))
	_ = run.Wait() // it has failed
	w.hangUp()
	w.mend()
	w.Lasted, w.LateReads = time.Since(began), w.late.Load()
	w.askFarm()
	f.locked(func() { f.record.Accounts = append(f.record.Accounts, &w.Account) })
}

func (w *waiter) say(args ...string) string {
	return must.Get(probe.Output(w.farm.desk.Command(w.farm.t.Context(), args...)))
}

// askFarm waits until an origin has the VM's last figures.
func (w *waiter) askFarm() {
	line := func(args ...string) []string {
		return append(args, "--origins", w.farm.origins[0].Only().Addrs(), "--key", w.farm.rig.Key)
	}
	ask := func(args ...string) string { return w.say(line(args...)...) }
	var named []dashboard.VM
	closely().Until(w.farm.t, "an origin has heard of the job's end", func() bool {
		text, err := probe.Output(w.farm.desk.Command(w.farm.t.Context(), line("farm", "--vm", w.VM, "--json")...)) // it fails for an unknown VM
		return err == nil && json.Unmarshal([]byte(text), &named) == nil && len(named) == 1 && named[0].Ended
	})
	w.SlowReads, w.ReadMax, w.WaitNode = named[0].SlowReads, named[0].ReadMax, named[0].WaitNode
	w.Divided = named[0].WaitOrigin + named[0].WaitPaused // a crowded machine may stop a node too
	w.Words["farm --vm"] = regexp.MustCompile(`(?m)^  trouble .*`).FindString(ask("farm", "--vm", w.VM))
	w.Words["farm"] = regexp.MustCompile(`(?m)^` + w.VM + ` .*`).FindString(ask("farm"))
	w.Listed = w.Words["farm"] != ""
}

// read sends a read, and returns a channel that is closed once it has ended in any way.
func (w *waiter) read(off int64) <-chan struct{} {
	ended := make(chan struct{})
	w.reads.Go(func() {
		defer close(ended)
		began := time.Now()
		// The node may hear of a hang-up later than the guest, so such a read may be late by its clock.
		if err := w.client.ReadAt(make([]byte, 256<<10), off); err != nil || time.Since(began) > originapi.SlowRead {
			w.late.Add(1)
		}
	})
	return ended
}

func (w *waiter) hangUp() {
	must.Pass(w.farm.t, w.client.Close())
	w.reads.Wait()
}

// withoutOrigins pauses them, and reads on until a read is not answered. They stay paused until the job has ended.
func (w *waiter) withoutOrigins(givesUp bool) {
	t, origins := w.farm.t, w.farm.rig.Origins
	must.Pass(t, origins.Pause())
	w.mend = func() { must.Pass(t, origins.Resume()) }
	node := nodeapi.Client{Data: w.Data}
	disk := func() *nodeapi.Disk { return must.Get(node.Disk(t.Context(), w.VM)) }
	for off := int64(0); off < w.client.Size(); off += 256 << 10 {
		ended := w.read(off)
		var seen time.Time // since when the node is known to have had this read
		for waiting := true; waiting; {
			select {
			case <-ended:
				waiting = false
			case <-time.After(50 * time.Millisecond):
				if seen.IsZero() && disk().Activity.Waiting > 0 {
					seen = time.Now()
				} else if !seen.IsZero() && time.Since(seen) > overDeadline {
					w.Unanswered = time.Since(seen)
					if givesUp {
						w.hangUp()
						closely().Until(t, "the node has seen the guest go", func() bool { return disk().Activity.Waiting == 0 })
					}
					return
				}
			}
		}
	}
	t.Fatal("the host had the whole image")
}

func (w *waiter) pauseNode(atItsStart, atItsEnd func()) {
	must.Pass(w.farm.t, pause(w.machine, func() {
		began := time.Now()
		atItsStart()
		time.Sleep(overDeadline)
		atItsEnd()
		w.Paused = time.Since(began)
	}))
}

func (w *waiter) giveUpOnPausedNode() { w.pauseNode(func() { w.read(0) }, w.hangUp) }

func (w *waiter) readAsPauseEnds() {
	<-w.read(0)
	w.pauseNode(func() {}, func() {
		for range 8 {
			w.read(0)
		}
	})
	w.reads.Wait()
	w.hangUp()
}
