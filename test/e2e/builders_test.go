package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/process"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// script returns the end of a publish's command line.
func (o operator) script(name, text string) string {
	o.write(name+".sh", []byte("set -e\n"+text+"\n"))
	return " -- sh " + name + ".sh"
}

// awaitFile is for a script.
func awaitFile(name string) string { return "until [ -e " + name + " ]; do sleep 0.02; done\n" }

func (o operator) expectImage(name, file string) {
	o.t.Helper()
	expect(o.t, dial(o.t, o.run("attach "+name+" --vm "+name)), 0, must.Get(os.ReadFile(o.path(file))))
}

func TestPublishFollowsRealBuilders(t *testing.T) {
	t.Parallel()
	imagetest.Need(t, "qemu-img")
	imagetest.Need(t, "mke2fs")
	o := newOperator(t, 1).up()
	must.Pass(t, os.Mkdir(o.path("tree"), 0o700))
	o.image("tree/data", "gen:16MiB")
	for _, c := range []struct{ name, file, builder, raw string }{
		{"made", "made.raw", "mke2fs -t ext4 -d tree made.raw 24M", "made.raw"},
		{"converted", "converted.raw", "qemu-img convert -p -O raw made.raw converted.raw", "made.raw"},
		{"packed", "packed.qcow2", "qemu-img convert -O qcow2 tree/data packed.qcow2", "tree/data"},
	} {
		line := "publish " + c.file + " --name " + c.name
		digest := strings.TrimSpace(o.run(line + " -- " + c.builder))
		if again := runJSON[store.Record](o, line).Digest.String(); digest != again {
			t.Errorf("the output is %q, and the digest %s", digest, again)
		}
		o.expectImage(c.name, c.raw)
	}
	local := strings.TrimSpace(o.run("publish local.raw --name local --store elsewhere --origins none -- cp tree/data local.raw"))
	o.run("publish local.raw --name local", local)
}

func TestOnlyAFinishedBuildGetsAName(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.image("whole", "gen:16MiB")
	const publish = "publish disk.raw --name a"
	o.fails(publish+" -- true", 1, "there is no disk.raw")
	o.fails(publish+o.script("fails", "cp whole disk.raw; exit 75"), 1, "ended with status 75")
	o.fails(publish+o.script("dies", "cp whole disk.raw; kill -KILL $$"), 1, "ended with status 137")
	o.fails(publish+o.script("leaves", "exec 3>>disk.raw; sleep 600 &"), 1, "still at work on disk.raw")
	o.fails(publish+" whole", 2, "comes last, after --")
	o.fails(publish+" -- no-such-program", 2, "no-such-program")
	o.fails("publish - --name a -- true", 2, "must write a file")
	o.fails(publish+" --parent unknown -- touch ran", 1, "parent")
	if names := o.names(); names != "" || !o.lacks("ran") {
		t.Errorf("the images are %q, or a refused publish has run its builder", names)
	}
	// The child goes on only once the script has gone.
	o.run(publish + o.script("forks", "head -c 1M whole >disk.raw; (while kill -0 $$; do sleep 0.02; done; cat whole >disk.raw) &"))
	o.expectImage("a", "whole")
}

// N3230: a background job that was quiet for 5 s was ended, and the half that it had written got the name. An agent has left the session.
func TestAQuietBackgroundJobOfABuilderSpendsNoName(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.image("whole", "gen:16MiB")
	const publish = "publish disk.raw --name a"
	o.fails(publish+o.script("forgets", "head -c 1M whole >disk.raw; (sleep 600; cat whole >disk.raw) &"), 1, "still at work on disk.raw")
	// N3350: the builder leads a session itself, as it also does on a terminal if SIGHUP is ignored.
	o.fails(publish+" -- setsid --wait sh forgets.sh", 1, "still at work on disk.raw")
	o.run(publish + o.script("agent", "setsid sh -c 'touch detached; sleep 600' &\n"+awaitFile("detached")+"cp whole disk.raw"))
	o.expectImage("a", "whole")
}

func TestABuilderEndsWithItsPublish(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.image("whole", "gen:16MiB")
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP, syscall.SIGKILL} {
		note := "pid" + strconv.Itoa(int(signal))
		cmd := o.command(t.Context(), "publish disk.raw --name a"+
			o.script("waits", "trap 'exit 0' TERM HUP; cp whole disk.raw; echo $$ >pid; mv pid "+note+"\n"+awaitFile("never")))
		must.Pass(t, cmd.Start())
		o.until("the builder has written", func() bool { return !o.lacks(note) })
		builder := process.Of(must.Get(strconv.Atoi(strings.TrimSpace(string(must.Get(os.ReadFile(o.path(note))))))))
		must.Pass(t, cmd.Process.Signal(signal))
		if cmd.Wait() == nil || o.names() != "" {
			t.Fatalf("the publish has succeeded after %v", signal)
		}
		o.until("the builder has ended", func() bool { return !builder.Alive() })
	}
}

// isReceiving reports whether an upload has begun a pack on the first origin.
func (o operator) isReceiving() bool {
	return len(must.Get(filepath.Glob(filepath.Join(o.Origins[0].Data, "incoming", "*")))) > 0
}

func TestAnOriginsRestartCostsNoBuild(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.image("whole", "gen:32MiB")
	cmd := o.command(t.Context(), "publish disk.raw --name a"+o.script("waits", "mkdir once; cp whole disk.raw\n"+awaitFile("go")))
	cmd.Stderr = t.Output()
	must.Pass(t, cmd.Start())
	o.until("pieces arrive", o.isReceiving)
	must.Pass(t, o.Origins.Kill())
	o.start(o.Origins)
	o.eventually("publish whole --name other")
	o.write("go", nil)
	must.Pass(t, cmd.Wait())
	o.expectImage("a", "whole")
}

func TestBytesThatABuildDeletedReachNoHost(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 2).up()
	o.image("secret", "gen:32MiB")
	o.write("final", imagetest.Content(2, mib))
	cmd := o.command(t.Context(), "publish disk.raw --name a --warm"+o.script("hides", "cp secret disk.raw\n"+awaitFile("go")+"cp final disk.raw"))
	cmd.Stderr = t.Output()
	must.Pass(t, cmd.Start())
	o.until("pieces arrive", o.isReceiving)
	o.write("go", nil)
	must.Pass(t, cmd.Wait())
	for _, host := range []string{"h/0", "h/1"} {
		if got := o.fetched("status --data " + host); got > 2*mib {
			t.Errorf("%s fetched %d bytes for an image of %d", host, got, mib)
		}
	}
	o.expectImage("a", "final")
}
