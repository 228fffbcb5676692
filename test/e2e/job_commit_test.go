package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"swarmboot/test/must"
)

// marking is a job that writes to its disk, and then exits with a code.
func marking(code string) []string {
	return []string{"sh", "-c", `qemu-io -f raw -c 'write -P 7 64k 2M' "$SWARMBOOT_URI"; exit $0`, code}
}

const readMark = `qemu-io -f raw -c 'read -P 7 64k 2M' "$SWARMBOOT_URI"`

func TestAJobsDiskIsCommittedAsItsOutcomeSays(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	tool(t, "qemu-io", "--version")
	for _, c := range []struct {
		flags, code, committed string
		kept                   bool
	}{
		{"--commit passed --commit-on-failure unused --tag next", "0", "passed", false},
		{"--commit unused --commit-on-failure failed --tag unused-tag", "9", "failed", false},
		{"--commit unused", "9", "", false},
		{"--commit-on-failure unused", "0", "", false},
		{"--commit-on-failure both --keep-on-failure --vm both", "9", "both", true},
	} {
		got := o.runJob(c.flags, marking(c.code)...)
		if (got.ExitCode == 0) != (c.code == "0") || got.Committed != c.committed || (got.Kept != nil) != c.kept || len(got.Trouble) > 0 {
			t.Errorf("%s gave %+v", c.flags, got)
		}
	}
	cancelled := o.startJob("--commit-on-failure cancelled")
	must.Pass(t, cancelled.Process.Signal(syscall.SIGTERM))
	cancelled.endsWith(143)

	o.wantDisks("both*")
	if names := o.names(); strings.Contains(names, "unused") || !strings.Contains(names, "cancelled") {
		t.Errorf("the images are %s", names)
	}
	o.fails("attach unused-tag --vm vm", 1, "not found")
	for _, image := range []string{"next", "failed"} {
		check := o.command(t.Context(), "run "+image+" -- sh -c")
		check.Args = append(check.Args, readMark)
		must.Pass(t, check.Run())
	}
}

func TestACommitThatFailsKeepsTheJobsDisk(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	tool(t, "qemu-io", "--version")
	for _, c := range []struct {
		flags, code, cause string
		want               int
	}{
		{"--vm a --commit rc", "0", "as rc", 1},
		{"--vm b --commit-on-failure rc", "9", "as rc", 9},
		{"--vm c --commit cut --overlay-limit 1MiB", "0", "may be incomplete", 1},
	} {
		if got := o.runJob(c.flags, marking(c.code)...); got.ExitCode != c.want || got.Kept == nil || got.Committed != "" || !strings.Contains(got.log, c.cause) {
			t.Errorf("%s gave %+v", c.flags, got)
		}
	}
	killed := o.startJob("--vm d --commit killed")
	must.Pass(t, killed.Process.Kill())
	o.until("all are kept", func() bool { return o.disks() == "a* b* c* d*" })
	o.run("commit a --name rescued")

	for flags, cause := range map[string]string{"--commit a/b": "a/b", "--commit-on-failure x --key missing.key": "missing.key", "--tag t": "needs --commit"} {
		o.fails("run rc --vm early "+flags+" -- echo started", 2, cause)
	}
	o.wantDisks("a* b* c* d*")
}

func TestNoSourceOfSettingsTagsAFailedJobsImage(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	for tag, job := range map[string]string{"for-passed": "true", "for-failed": "false"} {
		cmd := o.command(t.Context(), "run rc --commit passed --commit-on-failure failed -- "+job)
		cmd.Env = append(cmd.Environ(), "SWARMBOOT_TAG="+tag)
		if output, err := cmd.CombinedOutput(); (err == nil) != (job == "true") {
			t.Fatalf("%s ended with %v: %s", job, err, output)
		}
	}
	o.run("attach failed --vm a")
	o.run("attach for-passed --vm b")
	o.fails("attach for-failed --vm c", 1, "not found")
}

func TestADiskThatIsKeptDuringItsJobsCommitStays(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	j := o.startJob("--vm vm --commit next")
	must.Pass(t, o.Origins.Pause())
	fmt.Fprintln(j.input, 0)
	o.until("the commit begins", func() bool { return o.disks() == "vm*" })
	o.run("detach vm --keep")
	must.Pass(t, o.Origins.Resume())
	j.endsWith(0)
	o.wantDisks("vm*")
}

func TestACancelBeforeTheCommitPublishesNothing(t *testing.T) {
	t.Parallel()
	o, j, logged := startLoggedJob(t, "--vm vm --commit next")
	must.Pass(t, o.Hosts.Kill())
	fmt.Fprintln(j.input, 0)
	o.until("run waits", func() bool { return logged("waiting for the node") })
	must.Pass(t, j.Process.Signal(syscall.SIGQUIT))
	o.up()
	j.endsWith(75)
	o.until("the disk is kept", func() bool { return o.disks() == "vm*" })
	o.fails("attach next --vm other", 1, "not found")
}

func TestAJobWhoseGuestWaitedForItsNodeIsCommitted(t *testing.T) {
	t.Parallel()
	o, j, logged := startLoggedJob(t, "--vm vm --commit next")
	guest := o.startQemuIO("--image-opts", "driver=nbd,reconnect-delay=600,server.type=unix,server.path="+o.diskOfVM().Socket)
	guest.say("write 0 512")
	guest.await("wrote 512")
	must.Pass(t, o.Hosts.Kill())
	guest.say("write 0 1024")
	o.up()
	guest.await("wrote 1024")
	guest.say("quit")
	o.until("the guest has gone", func() bool { return o.diskOfVM().Clients == 0 })
	if j.exit(0); logged("kind=cut_off") {
		t.Error("the guest counts as cut off")
	}
	o.run("attach next --vm other")
}
