package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

// job is a run of a shell that prints its URI and its PID, and exits with the code that it then reads.
type job struct {
	*exec.Cmd
	o      operator
	uri    string
	shell  process.ID
	input  io.Writer
	output io.Reader
}

func (o operator) startJob(flags string) *job { return o.startJobLoggingTo(o.t.Output(), flags) }

func (o operator) startJobLoggingTo(log io.Writer, flags string) *job {
	j := &job{Cmd: o.command(o.t.Context(), "run rc "+flags+" -- sh -c"), o: o}
	j.Args = append(j.Args, `trap 'exit 42' USR1; echo "$SWARMBOOT_URI $$"; read code; exit "$code"`)
	input, inErr := j.StdinPipe()
	output, outErr := j.StdoutPipe()
	j.input, j.output, j.Stderr = input, bufio.NewReader(output), log
	must.Pass(o.t, errors.Join(inErr, outErr, j.Start()))
	o.t.Cleanup(func() { _, _ = j.Process.Kill(), j.Wait() })
	var pid int
	_, err := fmt.Fscan(j.output, &j.uri, &pid)
	must.Pass(o.t, err)
	j.shell = process.Of(pid)
	return j
}

func (j *job) exit(code int) {
	fmt.Fprintln(j.input, code)
	j.endsWith(code)
}

func (j *job) endsWith(code int) {
	j.o.t.Helper()
	if err := j.Wait(); j.ProcessState.ExitCode() != code {
		j.o.t.Errorf("run ended with %v, not with %d", err, code)
	}
}

// disks lists the host's VMs, with a star on those that are kept.
func (o operator) disks() string {
	var names []string
	for _, disk := range runJSON[[]nodeapi.Disk](o, "vms") {
		names = append(names, disk.VM+map[bool]string{true: "*"}[disk.Kept])
	}
	return strings.Join(names, " ")
}

func (o operator) wantDisks(want string) {
	o.t.Helper()
	if got := o.disks(); got != want {
		o.t.Errorf("the disks are %q, not %q", got, want)
	}
}

func TestRunGivesACommandItsDiskAndTakesItBack(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := o.publish("rc", "gen:16MiB")
	o.run("run rc -- echo {uri} {drive},serial=1 {blockdev} ${uri} --help", "nbd+unix:///run-", "=600,serial=1 ", `"node-name":"disk"`, " ${uri} --help")
	o.fails("run rc -- no-such-program", 2, "no-such-program")
	o.fails("run missing -- true", 1, "not found")
	o.startJob("").exit(3)
	o.startJob("--keep-on-failure").exit(0)
	for signal, code := range map[syscall.Signal]int{syscall.SIGUSR1: 42, syscall.SIGTERM: 143, syscall.SIGINT: 130} {
		j := o.startJob("")
		must.Pass(t, j.Process.Signal(signal))
		j.endsWith(code)
	}
	o.wantDisks("")

	failing := o.startJob("--vm test --keep-on-failure")
	for _, line := range []string{"run rc --vm test -- true", "attach rc --vm test", "attach rc --vm test --fresh", "detach test"} {
		o.fails(line, 75, "belongs to the job")
	}
	must.Pass(t, dial(t, failing.uri).WriteAt([]byte("evidence"), 0)) // by a process that outlives the job
	failing.exit(1)
	o.fails("run rc --vm test -- true", 1, "was kept")
	o.wantDisks("test*")
	kept := dial(t, runJSON[[]nodeapi.Disk](o, "vms")[0].URI)
	expect(t, kept, 0, append([]byte("evidence"), data[8:mib]...))
	kept.Close()
	retried := o.startJob("--vm test --fresh")
	guest := dial(t, retried.uri)
	expect(t, guest, 0, data)
	guest.Close()
	retried.exit(0)
	o.wantDisks("")
}

func TestAJobsDiskOutlivesTheNodeButNotTheJob(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	lasting, passing := o.startJob("--vm lasting"), o.startJob("--vm passing --keep-on-failure")
	killed, evidence, unseen := o.startJob("--vm killed"), o.startJob("--vm evidence --keep-on-failure"), o.startJob("--vm unseen")
	mark := bytes.Repeat([]byte{7}, 512)
	must.Pass(t, errors.Join(dial(t, lasting.uri).WriteAt(mark, 0), dial(t, killed.uri).WriteAt(mark, 0)))

	must.Pass(t, errors.Join(killed.Process.Kill(), evidence.Process.Kill()))
	o.until("the killed jobs' disks end", func() bool { return o.disks() == "evidence* lasting passing unseen" })
	o.until("their commands die", func() bool { return !killed.shell.Alive() && !evidence.shell.Alive() })

	must.Pass(t, errors.Join(o.Hosts.Kill(), unseen.Process.Kill()))
	fmt.Fprintln(passing.input, 0)
	o.until("a job passes while the node is down", func() bool { return !passing.shell.Alive() })
	o.up()
	passing.endsWith(0)
	o.until("the node catches up", func() bool { return o.disks() == "evidence* lasting" })
	guest := dial(t, lasting.uri)
	expect(t, guest, 0, mark)
	guest.Close()
	lasting.exit(0)
	o.run("detach evidence --keep --ttl 1ms")
	o.until("the kept disk expires", func() bool { return o.disks() == "" })
}
