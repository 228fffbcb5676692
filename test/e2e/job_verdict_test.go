package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// verdict is how a run ended.
type verdict struct {
	ExitCode  int `json:"exit_code"`
	Leftovers []struct{ Name string }
	Trouble   []nodeapi.Trouble
	Kept      *nodeapi.Disk
	Committed string
	output    string
	log       string
}

func (o operator) runJob(flags string, job ...string) (v verdict) {
	o.t.Helper()
	cmd := o.command(o.t.Context(), "run rc --json "+flags+" --")
	var log strings.Builder
	cmd.Args, cmd.Stderr = append(cmd.Args, job...), &log
	output, _ := cmd.Output()
	v.output, v.log = strings.TrimSpace(string(output)), log.String()
	err := json.Unmarshal([]byte(v.output[strings.LastIndex(v.output, "\n")+1:]), &v)
	if err != nil || v.ExitCode != cmd.ProcessState.ExitCode() {
		o.t.Fatalf("run ended with %v, after %s\n%s", cmd.ProcessState, v.output, v.log)
	}
	return v
}

// connected is a script that starts a client in the background, and goes on once that has read the disk.
// The client takes its disk from its input, so only the node can tell that it uses it.
const connected = `out=$(mktemp -p .)
	printf 'open -o driver=raw %s\nread 0 4k\nsleep 600000\n' "$SWARMBOOT_URI" | qemu-io >"$out" &
	until grep -q 'read 4096' "$out"; do sleep 0.05; done; `

func TestAJobThatLeavesAGuestBehindHasNotPassed(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publishFillingGuest()
	tool(t, "qemu-io", "--version")
	qemu := installedQEMU.command(t).Args
	for name, job := range map[string][]string{
		"daemonized":       append(qemu, "-daemonize", "-S", "-drive", "{drive}"),
		"on vhost-user":    installedQEMU.command(t, append(withVhostUserDisk("{vhost-user}"), "-daemonize", "-S")...).Args,
		"still starting":   {"sh", "-c", `qemu-io -f raw -c 'write 0 4k' "$SWARMBOOT_URI"; "$@" -S -drive "$SWARMBOOT_DRIVE" &`, "sh", qemuSystem, "-nodefaults", "-display", "none"},
		"waiting to start": {"sh", "-c", `sh -c 'sleep 600; qemu-io "$0"' "$SWARMBOOT_URI" &`},
		"in a loop":        {"sh", "-c", `while :; do qemu-io -f raw -c 'read 0 4k' "$SWARMBOOT_URI"; done >/dev/null &`},
		"in a write loop":  {"sh", "-c", `qemu-io -f raw -c 'read 0 4k' "$SWARMBOOT_URI"; while :; do qemu-io -f raw -c 'write 0 4k' "$SWARMBOOT_URI"; done >/dev/null &`},
		"connected":        {"sh", "-c", connected},
		"in a child":       {"python3", "-c", "import os, socket, sys, time\ns = socket.socket(socket.AF_UNIX); s.connect(os.environ['SWARMBOOT_VHOST_USER'])\nif not os.fork(): time.sleep(600)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := operator{Rig: o.Rig, t: t}
			got := o.runJob("--keep-on-failure", job...)
			if got.ExitCode != 1 || len(got.Leftovers) == 0 || got.Kept == nil || !strings.Contains(got.log, "has not passed") {
				t.Errorf("the job ended with %+v", got)
			}
		})
	}
}

func TestAJobPassesIfWhatItLeavesBehindIsDoneWithTheDisk(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	tool(t, "qemu-io", "--version")
	for name, script := range map[string]string{
		"a guest that it has killed": connected + "kill -KILL $!",
		"a watchdog":                 `(sleep 600; true) & qemu-io -f raw -c 'read 0 4k' "$0"`,
		"a busy subshell":            `(while :; do :; done) & qemu-io -f raw -c 'read 0 4k' "$0"`,
	} {
		if got := o.runJob("--keep-on-failure", "sh", "-c", script, "{uri}"); got.ExitCode != 0 || got.Kept != nil {
			t.Errorf("with %s, the job ended with %+v", name, got)
		}
	}
}

// N2824: an earlier tenant's writes counted as the job's own use of its disk, so a guest on its way passed for a watchdog.
func TestAResumedJobWhoseGuestHasYetToStartHasNotPassed(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	tool(t, "qemu-io", "--version")
	for _, before := range []string{"attach rc --vm attached", "run rc --vm kept --keep-on-failure -- false"} {
		vm := strings.Fields(before)[3]
		_ = o.command(t.Context(), before).Run() // the next job needs its disk
		resume := func(script string) verdict { return o.runJob("--resume --vm "+vm, "sh", "-c", script, "{uri}") }
		for _, request := range []string{"write", "read"} {
			if got := resume(`sleep 600 & qemu-io -f raw -c '` + request + ` 0 4k' "$0"`); got.ExitCode != 0 {
				t.Errorf("with a watchdog and a %s, the job ended with %+v", request, got)
			}
			if got := resume(`(sleep 600; qemu-io "$0") &`); got.ExitCode != 1 || !strings.Contains(got.log, "nothing has used the disk") {
				t.Errorf("after another job's %s, the job ended with %+v", request, got)
			}
		}
	}
}

// N2921: a restart of the node changed the disk's revision, which passed for a write of the job's.
func TestOnlyAResumedJobsOwnWritesCountOverARestart(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	tool(t, "qemu-io", "--version")
	const write = `qemu-io -f raw -c 'write 0 4k' "$0" >&2; `
	o.runJob("--vm vm --keep-on-failure", "sh", "-c", write+"false", "{uri}")
	for _, first := range []string{"", write, ""} {
		job := o.command(t.Context(), "run rc --vm vm --resume -- sh -c")
		var log strings.Builder
		job.Args, job.Stderr = append(job.Args, first+"sleep 600 & echo; read -r _", "{uri}"), &log
		input, output := must.Get(job.StdinPipe()), must.Get(job.StdoutPipe())
		must.Pass(t, job.Start())
		must.Get(output.Read(make([]byte, 1)))
		must.Pass(t, o.Hosts.Stop(), o.Up(t.Context()))
		must.Get(fmt.Fprintln(input))
		if err := job.Wait(); (err == nil) != (first == write) || err != nil && !strings.Contains(log.String(), "nothing has used the disk") {
			t.Errorf("after %q, the job ended with %v: %s", first, err, &log)
		}
	}
}

// The test stands for libvirt, whose guests are not the job's descendants.
func TestAJobThatLeavesADaemonsGuestRunningHasNotPassed(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	j := o.startJob("--vm vm --keep-on-failure")
	installedQEMU.start(t, "-S", "-drive", o.diskOfVM().Export().QEMU())
	fmt.Fprintln(j.input, 0)
	j.endsWith(1)
	o.wantDisks("vm*")
}

// The test stands for a service manager, which returns before the guest has reached its disk.
func TestAJobWhoseGuestIsStillStartingElsewhereHasNotPassed(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	j := o.startJob("--vm vm --keep-on-failure")
	guest := exec.CommandContext(t.Context(), "sh", "-c", "read line", o.diskOfVM().URI)
	defer must.Get(guest.StdinPipe()).Close()
	must.Pass(t, guest.Start())
	t.Cleanup(func() { _ = guest.Wait() })
	fmt.Fprintln(j.input, 0)
	j.endsWith(1)
	o.wantDisks("vm*")
}

func TestAJobThatCannotListItsProcessesDoesNotPassWithAGuestLeft(t *testing.T) {
	t.Parallel()
	if exec.Command("unshare", "--pid", "--fork", "true").Run() != nil {
		t.Skip("needs the right to make a PID namespace")
	}
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	tool(t, "qemu-io", "--version")
	job := o.command(t.Context(), "run rc --vm vm --keep-on-failure -- sh -c")
	job.Args = slices.Concat([]string{"unshare", "--pid", "--fork", "--kill-child", job.Path}, job.Args[1:], []string{connected})
	job.Path = must.Get(exec.LookPath("unshare"))
	if output, _ := job.CombinedOutput(); job.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "has not passed") {
		t.Errorf("the job ended with %v: %s", job.ProcessState, output)
	}
	o.wantDisks("vm*")
}

func TestAGuestThatTheNodeDropsIsInTrouble(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publishFillingGuest()
	log := must.Get(os.Create(o.path("job.log")))
	defer log.Close()
	j := o.startJobLoggingTo(log, "--vm vm")
	var system syscall.Statfs_t
	must.Pass(t, syscall.Statfs("/var/tmp", &system))
	if system.Type == unix.TMPFS_MAGIC {
		t.Skip("needs /var/tmp on a disk")
	}
	arguments := withVhostUserDisk(o.diskOfVM().VhostUser)
	arguments[3] = "memory-backend-file,mem-path=/var/tmp,id=ram,size=32M,share=on" // which the node refuses
	installedQEMU.start(t, arguments...)
	o.until("run tells of the drops", func() bool { return strings.Contains(string(must.Get(os.ReadFile(log.Name()))), "kind=dropped") })
	o.run("vms", "must be a memfd")
	j.exit(3)
}

func TestARunInsideARunGetsItsOwnDisk(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	self := o.Hosts[0].Bin
	for _, job := range [][]string{
		{self, "run", "rc", "--vm", "inner", "--", "echo", "{uri}"},
		{"timeout", "600", self, "--log-level", "warn", "run", "rc", "--vm", "inner", "--", "echo", "file={uri}"},
		{"sh", "-c", `"$0" run rc --vm inner -- sh -c 'echo "$SWARMBOOT_URI"'`, self},
		{"sh", "-c", `"$0" run rc --vm inner -- echo "$SWARMBOOT_URI" {uri}`, self},
	} {
		if got := o.runJob("--vm outer", job...); got.ExitCode != 0 || !strings.Contains(got.output, "nbd+unix:///inner?") {
			t.Errorf("%q gave %+v", job, got)
		}
	}
	if got := o.runJob("--vm outer", "echo", "sudo", "-u", self, "cargo", "run", "{uri}"); !strings.Contains(got.output, "cargo run nbd+unix:///outer?") {
		t.Errorf("another program's run gave %+v", got)
	}
	for _, job := range [][]string{
		{"sh", "-c", `"$0" run rc -- echo "$SWARMBOOT_DRIVE"`, self},
		{"sh", "-c", `"` + self + `" run rc -- echo "$0"`, "{vhost-user}"},
	} {
		if got := o.runJob("--vm outer", job...); got.ExitCode != 2 || !strings.Contains(got.log, "the disk of the outer job outer") {
			t.Errorf("%q gave %+v", job, got)
		}
	}
}

func TestAURIMayBeAnOptionsValue(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publishFillingGuest()
	qemu := installedQEMU.command(t, "-drive", "if=virtio,file={uri},format=raw,werror=report", "-device", "isa-debug-exit,iobase=0xf4")
	if got := o.runJob("--size 1GiB --overlay-limit 512KiB", qemu.Args...); got.ExitCode != 3 {
		t.Errorf("a guest that fills its disk ended with %+v", got)
	}
	o.run(`run rc --vm vm -- echo --uri={uri} print(f"uri={uri}")`, "--uri=nbd+unix:///vm?", ` print(f"uri={uri}")`)
}

func TestAJobsVhostUserGuestReconnectsUnasked(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, func(t *testing.T, release qemuRelease) {
		o := newOperator(t, 1).up()
		o.publishFillingGuest()
		job := o.command(t.Context(), "run rc --vm vm --size 1GiB --")
		for _, argument := range release.command(t, withVhostUserDisk("{vhost-user}")...).Args {
			job.Args = append(job.Args, strings.Replace(argument, "reconnect=1,", "", 1))
		}
		job.Stderr = t.Output()
		must.Pass(t, job.Start())
		defer func() { _, _ = job.Process.Signal(syscall.SIGTERM), job.Wait() }()
		o.until("the job has its disk", func() bool { return o.disks() == "vm" })
		progress := func() {
			before := o.diskOfVM().OverlayBytes
			o.until("the guest writes", func() bool { return o.diskOfVM().OverlayBytes > before+256<<10 })
		}
		progress()
		must.Pass(t, errors.Join(o.Hosts.Kill(), o.Up(t.Context())))
		progress()
	})
}
