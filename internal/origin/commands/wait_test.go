package commands_test

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// waiter starts a command that waits for an image on the first host, and returns once the origins have told the node to wait.
// Its result checks the command's end, and returns what it printed.
func (o operator) waiter(args ...string) func(wantCode int, wantText string) string {
	o.Helper()
	waiting := func() int { return strings.Count(o.Hosts[0].Log(), "waiting for an image") }
	before, ended := waiting(), make(chan struct{})
	var stdout, stderr string
	var code int
	go func() {
		defer close(ended)
		stdout, stderr, code = o.run(append([]string{args[0], "--wait", "1h", "--data", o.Hosts[0].Data}, args[1:]...)...)
	}()
	timeout.Until(o, "the node waits", func() bool { return waiting() > before })
	return func(wantCode int, wantText string) string {
		o.Helper()
		<-ended
		if code != wantCode || !strings.Contains(stdout+stderr, wantText) {
			o.Fatalf("%v: exit %d, want %d and %q:\n%s%s", args, code, wantCode, wantText, stdout, stderr)
		}
		return strings.TrimSpace(stdout)
	}
}

func TestJobsThatStartBeforeTheirImageBootIt(t *testing.T) {
	t.Parallel()
	o := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}
	must.Pass(t, o.Up(t.Context()))
	first, firstData := o.image(1)
	second, secondData := o.image(2)
	digest, _, _ := o.run("publish", second, "--name", "rc2", "--store", t.TempDir(), "--origins", "none")
	digest = strings.TrimSpace(digest)

	byName := o.waiter("attach", "rc1", "--vm", "by-name")
	byTag := o.waiter("attach", "latest", "--vm", "by-tag")
	otherBytes := o.waiter("attach", "rc1@"+digest, "--vm", "other-bytes")
	laterMove := o.waiter("attach", "latest@"+digest, "--vm", "later-move")
	twoDisks := o.waiter("run", "rc1", "--disk", "data=rc2", "--", "echo", "the job ran")
	o.expect(0, "", "detach", "by-name", "--data", o.Hosts[0].Data) // a wait holds up no other command

	o.expect(0, "", "publish", first, "--name", "rc1", "--tag", "latest")
	o.wantDisk(byName(0, ""), firstData)
	o.wantDisk(byTag(0, ""), firstData)
	otherBytes(1, "has digest")
	o.expect(0, "", "publish", second, "--name", "rc2", "--tag", "latest")
	o.wantDisk(laterMove(0, ""), secondData)
	twoDisks(0, "the job ran")
}

func TestAWaitEndsWhenItCannotHelp(t *testing.T) {
	t.Parallel()
	o := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}
	must.Pass(t, o.Up(t.Context()))
	data := o.Hosts[0].Data
	path, _ := o.image(1)
	o.expect(0, "", "publish", path, "--name", "there")
	o.expect(0, "", "publish", path, "--name", "removed")
	o.expect(0, "", "rm", "removed")

	o.expect(0, "nbd+unix", "attach", "there", "--vm", "there", "--wait", "1ns", "--data", data)
	o.expect(75, "not bootable yet", "attach", "never", "--vm", "vm", "--wait", "100ms", "--data", data)
	o.expect(75, "not bootable yet", "run", "never", "--wait", "100ms", "--data", data, "--", "true")
	o.expect(1, "removed", "attach", "removed", "--vm", "vm", "--wait", "1h", "--data", data)
	o.expect(2, "from 0 to 168h", "attach", "never", "--vm", "vm", "--wait=-1s", "--data", data)

	drained := o.waiter("attach", "never", "--vm", "vm")
	o.expect(0, "", "drain", "--data", data)
	drained(75, "drained")
	o.expect(75, "drained", "attach", "never", "--vm", "vm", "--wait", "1h", "--data", data)
}

func TestASignalEndsAWaitWithoutBlamingTheNode(t *testing.T) {
	t.Parallel()
	o := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}
	must.Pass(t, o.Up(t.Context()))
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), rigtest.Binary(t), "run", "never", "--wait", "1h", "--data", o.Hosts[0].Data, "--", "true")
	command.Stderr = &stderr
	must.Pass(t, command.Start())
	timeout.Until(t, "the node waits", func() bool { return strings.Contains(o.Hosts[0].Log(), "waiting for an image") })
	must.Pass(t, command.Process.Signal(syscall.SIGTERM))
	err := command.Wait()
	if said := stderr.String(); command.ProcessState.ExitCode() != 75 || !strings.Contains(said, "stopped waiting") || strings.Contains(said, "node") {
		t.Errorf("it gives %v: %s", err, said)
	}
}

func TestAWaitOutlastsRestarts(t *testing.T) {
	t.Parallel()
	o := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}
	must.Pass(t, o.Up(t.Context()))
	for i, restarted := range []rig.Group{o.Origins, o.Hosts} {
		name := fmt.Sprint("rc", i)
		path, want := o.image(byte(i))
		attached := o.waiter("attach", name, "--vm", name)
		must.Pass(t, restarted.Kill(), o.Up(t.Context()))
		timeout.Until(t, "the origins take the image", func() bool { _, _, code := o.run("publish", path, "--name", name); return code == 0 })
		o.wantDisk(attached(0, ""), want)
	}
}
