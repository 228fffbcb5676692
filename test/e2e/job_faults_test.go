package e2e

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// lastLine ends a job that was started with --json.
func (j *job) lastLine() string {
	fmt.Fprintln(j.input, 0)
	rest := must.Get(io.ReadAll(j.output))
	j.endsWith(0)
	return string(rest)
}

func TestRunPassesOnArgumentsByteForByte(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	run := o.command(t.Context(), "run rc -- printf %s,")
	run.Args = append(run.Args, "r\xe9sultat", "", "-\xff", "a,b")
	if got := string(must.Get(run.Output())); got != "r\xe9sultat,,-\xff,a,b," {
		t.Errorf("the command got %q", got)
	}
}

func TestAJobHearsThatItsDiskWasTaken(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	for flags, taken := range map[string]bool{"--force": true, "--keep --force": true, "--keep": false} {
		j := o.startJob("--vm vm --fresh --json")
		if taken {
			dial(t, j.uri)
		}
		o.run("detach vm " + flags)
		if line := j.lastLine(); strings.Contains(line, `"exit_code":0,"trouble":[{"kind":"lost"`) != taken {
			t.Errorf("after detach %s, the job ended with %s", flags, line)
		}
	}
}

func TestAJobThatKeptItsDiskHasNotLostItOnceItIsDiscarded(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	node := nodeapi.Client{Data: o.Hosts[0].Data}
	for _, runsOn := range []time.Duration{0, 1500 * time.Millisecond} { // the latter takes in one of run's looks
		j := o.startJob("--vm vm --json")
		must.Get(node.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		must.Get(node.Detach(t.Context(), nodeapi.Detach{VM: "vm", Discard: true}))
		time.Sleep(runsOn)
		if line := j.lastLine(); strings.Contains(line, `"kind":"lost"`) {
			t.Errorf("the job ran on for %v, and ended with %s", runsOn, line)
		}
	}
}

func TestAKilledJobThatHadStartedOnAResumedDiskHasFailed(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	o.run("attach rc --vm vm")
	j := o.startJob("--vm vm --resume --keep-on-failure")
	o.until("the node hears of the start", func() bool {
		return !strings.Contains(string(must.Get(os.ReadFile(o.Hosts[0].Data+"/vms/vm/vm.json"))), "pending")
	})
	must.Pass(t, j.Process.Kill())
	o.until("the disk is kept", func() bool { return o.disks() == "vm*" })
}

// startLoggedJob starts a farm of one host, and a job whose log can be searched.
func startLoggedJob(t *testing.T, flags string) (_ operator, _ *job, logged func(text string) bool) {
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	log := must.Get(os.Create(o.path("job.log")))
	t.Cleanup(func() { log.Close() })
	return o, o.startJobLoggingTo(log, flags), func(text string) bool { return strings.Contains(string(must.Get(os.ReadFile(log.Name()))), text) }
}

// X121: only the node knows who has the disk open, so a job cannot pass without it.
func TestASignalEndsTheWaitForTheNodeAndTheJobHasNoVerdict(t *testing.T) {
	t.Parallel()
	o, j, logged := startLoggedJob(t, "--vm vm --keep-on-failure")
	must.Pass(t, o.Hosts.Kill())
	fmt.Fprintln(j.input, 0)
	o.until("run waits", func() bool { return logged("waiting for the node") })
	began := time.Now()
	must.Pass(t, j.Process.Signal(syscall.SIGTERM))
	if j.endsWith(75); time.Since(began) > nodeapi.Timeout*2/3 || !logged("only the node can tell") {
		t.Error("run ignored the signal, or gave no reason")
	}
	o.up()
	o.until("the disk is kept", func() bool { return o.disks() == "vm*" })
}

func TestAJobHearsOfARestartThatOutlastsItsGuestsFirstTry(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	o, j, logged := startLoggedJob(t, "")
	dial(t, j.uri)
	must.Pass(t, o.Hosts.Kill())
	time.Sleep(1200 * time.Millisecond) // the fault's length
	o.up()
	o.until("run tells of the stall", func() bool { return logged("kind=stall") })
}

func TestAJobThatFailsWhileItsNodeIsAwayHearsOfThat(t *testing.T) {
	t.Parallel()
	o, j, logged := startLoggedJob(t, "")
	must.Pass(t, o.Hosts.Kill())
	fmt.Fprintln(j.input, 3)
	o.until("run waits", func() bool { return logged("waiting for the node") })
	o.up()
	if j.endsWith(3); !logged("kind=stall") {
		t.Error("run told of no trouble")
	}
}

func TestAJobThatFailsAfterItsClientWasCutOffHearsOfThat(t *testing.T) {
	t.Parallel()
	o, j, logged := startLoggedJob(t, "")
	client := dial(t, j.uri)
	must.Pass(t, o.Hosts.Kill())
	client.Close()
	time.Sleep(500 * time.Millisecond) // the fault's length
	o.up()
	if j.exit(3); !logged("kind=stall") {
		t.Error("run told of no trouble")
	}
}

func TestQEMUWaitsAtItsStartForARestartingNode(t *testing.T) {
	tool(t, "qemu-system-x86_64", "--version")
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	for option, format := range map[string]string{"-drive": "qemu", "-blockdev": "blockdev"} {
		disk := o.run("attach rc --vm " + format + " --format " + format)
		must.Pass(t, o.Hosts.Kill())
		qemu := probe.Command(t.Context(), "qemu-system-x86_64", "-S", "-m", "32", "-nodefaults", "-display", "none", "-monitor", "stdio", option, disk)
		qemu.Stdin, qemu.Stderr = strings.NewReader("quit\n"), t.Output()
		must.Pass(t, qemu.Start())
		time.Sleep(500 * time.Millisecond) // the fault's length
		o.up()
		must.Pass(t, qemu.Wait())
	}
}

// mountSmall gives a folder a file system of its own.
func mountSmall(t *testing.T, folder string) {
	must.Pass(t, errors.Join(os.MkdirAll(folder, 0o700), syscall.Mount("none", folder, "tmpfs", 0, "size=64m,nr_inodes=500")))
	t.Cleanup(func() { must.Pass(t, syscall.Unmount(folder, syscall.MNT_DETACH)) })
}

func TestAFullFileSystemOfItsOwnForTheVMsCanStillKeepADisk(t *testing.T) {
	rigtest.NeedRoot(t)
	t.Parallel()
	o := newOperator(t, 1)
	vms := o.Hosts[0].Data + "/vms"
	mountSmall(t, vms)
	o.up().publish("rc", "gen:16MiB")
	o.run("attach rc --vm vm")
	if err := os.WriteFile(vms+"/.filler", make([]byte, 64*mib), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk gave %v", err)
	}
	o.run("detach vm --keep")
}
