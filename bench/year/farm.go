package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
)

// patience is how long a farm may take to get anywhere.
const patience = 30 * time.Minute

// A trial is one build's turn at one size. It has at most one farm at a time.
type trial struct {
	build   string
	size    float64
	results *table

	ctx     context.Context
	subject string // of the figures that follow
	*rig.Rig
	published int
}

func (t *trial) run(steps func(*trial)) (err error) {
	t.ctx = context.Background()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
		default:
			defer panic(cause)
		}
		err = errors.Join(err, t.close())
	}()
	steps(t)
	return nil
}

func (t *trial) close() error {
	if t.Rig == nil {
		return nil
	}
	defer func() { t.Rig = nil }()
	return errors.Join(t.All().Crashes(), t.Close())
}

func (t *trial) scaled(full int) int { return max(1, int(float64(full)*t.size+0.5)) }

func (t *trial) report(what, format string, values ...any) {
	t.results.add(t.subject+": "+what, t.build, fmt.Sprintf(format, values...))
}

// reportTime reports a command's seconds, or how it failed.
func (t *trial) reportTime(what string, took time.Duration, err error) {
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		log.Print(err)
		t.report(what, "exit %d", exit.ExitCode())
		return
	}
	check(err)
	t.report(what, "%.2f s", took.Seconds())
}

// open lays out a farm whose origins have hard links to a store's files, or empty stores if that is "". It starts nothing.
func (t *trial) open(store string, origins, hosts int) {
	check(t.close())
	check(os.MkdirAll(*stores, 0o755))
	t.Rig = must(rig.New(t.ctx, rig.Config{Bin: must(filepath.Abs(t.build)), Origins: origins, Hosts: hosts, Dir: *stores, Logs: *logs,
		Env: []string{"SWARMBOOT_MONITOR=off"}, NodeFlags: []string{"--no-keep-awake", "--memory=1GiB", "--background-rate=1kB/s"}}))
	for _, origin := range t.Origins {
		if store != "" {
			must(probe.Output(exec.Command("cp", "-alT", store, origin.Data)))
		}
	}
}

func (t *trial) command(args ...string) *exec.Cmd {
	cmd := probe.Command(t.ctx, append([]string{t.Origins[0].Bin}, args...)...)
	cmd.Env = append(os.Environ(), "SWARMBOOT_KEY="+t.Key, "SWARMBOOT_ORIGINS="+t.Origins.Addrs(), "SWARMBOOT_TO="+t.Origins.Addrs())
	return cmd
}

// do runs a command, and returns how long it took.
func (t *trial) do(args ...string) (time.Duration, error) {
	began := time.Now()
	_, err := probe.Output(t.command(args...))
	return time.Since(began), err
}

func (t *trial) await(what string, pause time.Duration, condition func() bool) {
	for began := time.Now(); !condition(); time.Sleep(pause) {
		check(t.All().Crashes())
		if time.Since(began) > patience {
			check(fmt.Errorf("gave up waiting until %s", what))
		}
	}
}

// startOrigins returns the time until the first image can be tagged. Origins check it last.
func (t *trial) startOrigins() time.Duration {
	began := time.Now()
	check(t.Origins.Start())
	t.await("the oldest image can be tagged", 50*time.Millisecond, func() bool {
		_, err := t.do("tag", imageName(0), "oldest")
		return err == nil
	})
	return time.Since(began)
}

// awaitImages waits until the log has taken all of a history's names from the stores.
func (t *trial) awaitImages(h history) {
	t.await("the log has every name", time.Second, func() bool {
		listed, _ := probe.Output(t.command("images"))
		return strings.Count(listed, " safe") >= h.images
	})
}

func (t *trial) startHost(host *rig.Machine) {
	check(errors.Join(host.Only().Start(), host.Only().Await(t.ctx, 1)))
}

// publish sends 1 MiB of new bytes under a new name.
func (t *trial) publish(flags ...string) (time.Duration, error) {
	t.published++
	file, data := filepath.Join(t.Dir, "small.raw"), make([]byte, 1<<20)
	_, _ = rand.Read(data) // it cannot fail
	check(os.WriteFile(file, data, 0o644))
	return t.do(append([]string{"publish", file, "--format=raw", fmt.Sprint("--name=small", t.published)}, flags...)...)
}

// reportPublishes reports the first of some publishes, and the median of all.
func (t *trial) reportPublishes(count int) {
	var times []time.Duration
	var failures error
	for i := range count {
		took, err := t.publish()
		if i == 0 {
			t.reportTime("first publish of 1 MiB", took, err)
		}
		times, failures = append(times, took), errors.Join(failures, err)
	}
	t.reportTime("median publish of 1 MiB", slices.Sorted(slices.Values(times))[count/2], failures)
}

// job runs one qemu-io command in a guest's place.
func (t *trial) job(image, request string, flags ...string) (time.Duration, error) {
	return t.do(slices.Concat([]string{"run", image, "--data", t.Hosts[0].Data}, flags, []string{"--", "qemu-io", "-f", "raw", "{uri}", "-c", request})...)
}

func cpuOf(m *rig.Machine) float64 { return must(m.Usage()).CPU }

// settle waits until a machine has used less than a fifth of a core for two seconds, or has been steady for ten.
func (t *trial) settle(m *rig.Machine) {
	var seconds []float64
	for began := time.Now(); time.Since(began) < patience; {
		before := cpuOf(m)
		time.Sleep(time.Second)
		seconds = append(seconds, cpuOf(m)-before)
		if n := len(seconds); n >= 2 && slices.Max(seconds[n-2:]) < 0.2 || n >= 10 && slices.Max(seconds[n-10:]) < 0.7 {
			return
		}
	}
}

func (t *trial) reportPeak(what string) {
	var peak int64
	for _, origin := range t.Origins {
		peak = max(peak, must(origin.Usage()).PeakRSS)
	}
	t.report(what, "%d MiB", peak>>20)
}

// reportIdle reports the processor time of the busier origin, while nobody asks for anything.
func (t *trial) reportIdle() {
	const watched = 20 * time.Second
	var before []float64
	for _, origin := range t.Origins {
		before = append(before, cpuOf(origin))
	}
	time.Sleep(watched)
	var most float64
	for i, origin := range t.Origins {
		most = max(most, cpuOf(origin)-before[i])
	}
	t.report("an idle origin", "%.1f%% of a core", 100*most/watched.Seconds())
}
