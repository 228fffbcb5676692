package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"swarmboot/internal/platform/keys"
)

const nodeAddr = "127.0.0.1:7397"

var origins = []string{"127.0.0.1:7398", "127.0.0.1:7399"}

// A farm is two origins and a node, which are real processes, and the stand-ins.
type farm struct {
	crowd
	dir, identities string
	ring            *keys.Ring
	origins         [2]*exec.Cmd
	node            *exec.Cmd
	hosts           []*standIn
}

func (f *farm) path(name ...any) string { return filepath.Join(f.dir, fmt.Sprint(name...)) }

func (f *farm) command(args ...string) *exec.Cmd {
	cmd := exec.Command(*binary, args...)
	list := strings.Join(origins, ",")
	cmd.Env = append(os.Environ(), "SWARMBOOT_KEY="+f.path("key"), "SWARMBOOT_DATA="+f.path("node"), "SWARMBOOT_MONITOR=off",
		"SWARMBOOT_ORIGINS="+list, "SWARMBOOT_PEERS="+list, "SWARMBOOT_TO="+list)
	return cmd
}

func (f *farm) daemon(args ...string) *exec.Cmd {
	cmd := f.command(args...)
	if *verbose {
		cmd.Stderr = os.Stderr
	}
	check(cmd.Start())
	return cmd
}

func (f *farm) startOrigins() {
	for i, addr := range origins {
		f.origins[i] = f.daemon("origin", "--store", f.path("store", i), "--listen", addr)
	}
}

func stop(signal syscall.Signal, daemons ...*exec.Cmd) {
	for _, daemon := range daemons {
		if daemon != nil {
			_ = daemon.Process.Signal(signal) // it may be dead already
			defer daemon.Wait()               //nolint:errcheck // the signal is its error
		}
	}
}

func (f *farm) open() {
	f.dir, f.identities, f.ring = must(os.MkdirTemp("", "fleet")), must(os.MkdirTemp("/dev/shm", "fleet")), must(keys.Generate())
	check(f.ring.Save(f.path("key")))
	f.startOrigins()
	for _, name := range []string{"old", "new"} {
		check(os.WriteFile(f.path(name), []byte(strings.Repeat(rand.Text(), 1<<16)), 0o600))
		await(func() bool { return f.command("publish", f.path(name), "--name", name, "--tag", "latest").Run() == nil })
	}
	f.node = f.daemon("node", "--listen", nodeAddr, "--memory", "256MiB")
	await(func() bool { return f.command("status").Run() == nil })
}

func (f *farm) close() {
	stop(syscall.SIGKILL, f.origins[:]...)
	stop(syscall.SIGTERM, f.node)
	_, _ = os.RemoveAll(f.dir), os.RemoveAll(f.identities) // they are temporary
}

// usage is what a process has used since it began.
type usage struct{ cpu, writtenMB, peakMB float64 }

func usageOf(daemon *exec.Cmd) usage {
	process := must(procfs.NewProc(daemon.Process.Pid))
	return usage{must(process.Stat()).CPUTime(), float64(must(process.IO()).WriteBytes) / 1e6, float64(must(process.NewStatus()).VmHWM) / 1e6}
}

func await(condition func() bool) {
	for began := time.Now(); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 90*time.Second {
			panic("the farm did not get there in 90 s")
		}
	}
}

// check panics, so that the deferred calls stop the daemons.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
