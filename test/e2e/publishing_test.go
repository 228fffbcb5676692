package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/test/must"
)

type published struct {
	Digest string
	Sent   int64
}

func TestPublishOutlivesAKillAndSendsOnlyWhatIsMissing(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := o.image("rc1.raw", "gen:64MiB")

	killed := o.command(t.Context(), "publish - --name rc1 --size 64MiB")
	input, err := killed.StdinPipe()
	must.Pass(t, errors.Join(err, killed.Start()))
	_, err = input.Write(data[:48*mib])
	must.Pass(t, errors.Join(err, killed.Process.Kill()))
	_ = killed.Wait() // it reports the signal
	o.fails("attach rc1 --vm vm", 1, "not found")

	o.run(fmt.Sprintf("publish rc1.raw --name rc1 --sha256 %x", sha256.Sum256(data)))
	o.run("images", "rc1", "2/2")

	o.image("other.raw", "gen:64MiB,seed=2")
	data = o.image("rc2.raw", "gen:64MiB,release=2")
	whole, next := runJSON[published](o, "publish other.raw --name other"), runJSON[published](o, "publish rc2.raw --name rc2")
	if next.Sent == 0 || next.Sent > whole.Sent/4 {
		t.Errorf("the next release sent %d bytes, and a whole image %d", next.Sent, whole.Sent)
	}
	must.Pass(t, errors.Join(o.Origins.Kill(), o.Origins[1:].Start()))
	expect(t, dial(t, o.run("attach rc2@"+next.Digest+" --vm vm")), 0, data)
}

func TestAnInterruptedPublishIsWorthRetrying(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	interrupted := o.command(t.Context(), "publish - --name rc1 --size 64MiB")
	input, err := interrupted.StdinPipe()
	must.Pass(t, errors.Join(err, interrupted.Start()))
	_, err = input.Write(o.image("rc1.raw", "gen:16MiB"))
	must.Pass(t, errors.Join(err, interrupted.Process.Signal(os.Interrupt)))
	if err := interrupted.Wait(); interrupted.ProcessState.ExitCode() != 75 {
		t.Errorf("it ended with %v", err)
	}
	o.run("publish rc1.raw --name rc1")
}

func TestPublishTellsFormatsByContent(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.image("raw.img", "gen:16MiB")
	raw, digest := o.path("raw.img"), o.run("publish raw.img --name raw")
	tool(t, "qemu-img", "convert", "-f", "raw", "-O", "qcow2", "-c", raw, o.path("compressed.raw"))
	tool(t, "qemu-img", "convert", "-f", "raw", "-O", "vmdk", raw, o.path("vmware.raw"))
	tool(t, "qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", raw, o.path("layer.img"))
	o.fails("publish compressed.raw --name compressed", 1, "named as a .raw file")
	o.fails("publish compressed.raw --name compressed --format raw", 1, "--force-raw")
	o.run("publish compressed.raw --name compressed --format qcow2", digest)
	o.fails("publish vmware.raw --name vmware", 1, "VMDK")
	o.run("publish vmware.raw --name compressed --format vmdk", digest)
	o.fails("publish layer.img --name layer", 1, "--follow-backing")
	o.fails("publish layer.img --name layer --follow-backing", 1, "--format qcow2")
	o.run("publish layer.img --name layer --follow-backing --format qcow2", digest)
	o.fails("publish layer.img --name other --format qed", 2, "is not raw, qcow2")
	o.write("attach.toml", []byte(`format = "qemu"`))
	o.run("publish raw.img --name raw --store other --origins none --config attach.toml", digest)
	if names := o.names(); names != "raw compressed layer" {
		t.Errorf("the images are %s", names)
	}
}

func TestAnEmptyOriginCopiesImagesAndProfiles(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 2).up()
	data := o.publish("rc", "gen:32MiB")
	expect(t, dial(t, o.run("attach rc --vm trainer")), 0, data[:len(data)/2]) // all of it would be a copy, which leaves no profile
	o.run("detach trainer --force")

	first := o.Origins[0]
	must.Pass(t, errors.Join(first.Only().Wipe(), first.Only().Start()))
	o.run("attach rc --vm meanwhile")
	o.until("it has the image and its profile", func() bool {
		notes, _ := filepath.Glob(filepath.Join(first.Data, "profiles", "*", "*"))
		_, err := os.Stat(filepath.Join(first.Data, "images", "rc.json"))
		return err == nil && len(notes) > 0
	})

	must.Pass(t, errors.Join(o.Origins[1:].Kill(), o.Hosts.Wipe(), o.Hosts[1:].Start(), o.Hosts[1:].Await(t.Context(), 1)))
	if warmed := runJSON[nodeapi.Warmed](o, "warm rc --wait --data h/1"); !warmed.Profiled {
		t.Error("the copy has no profile")
	}
	expect(t, dial(t, o.run("attach rc --vm last --data h/1")), 0, data)
}

func TestCollectionSparesRunningAndKeptVMs(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := map[string][]byte{}
	for i, name := range []string{"running", "kept", "unused", "newest"} {
		data[name] = o.publish(name, fmt.Sprint("gen:16MiB,seed=", i+1))
	}
	running := o.run("attach running --vm a")
	o.run("attach kept --vm b")
	kept := o.run("detach b --keep")

	o.run("gc --keep-last 1 --dry-run", "would remove unused", "spared running", "spared kept")
	if names := o.names(); names != "running kept unused newest" {
		t.Errorf("a dry run left %s", names)
	}
	o.run("rm running", "its data stays")
	for origin, report := range runJSON[originclient.Collected](o, "gc --keep-last 1").Origins {
		if report.Freed < 4*mib {
			t.Errorf("%s: %+v", origin, report)
		}
	}
	must.Pass(t, errors.Join(o.Origins.Kill(), o.Hosts.Wipe()))
	o.up()
	if names := o.names(); names != "kept newest" {
		t.Errorf("gc left %s", names)
	}
	expect(t, dial(t, running), 0, data["running"])
	expect(t, dial(t, kept), 0, data["kept"])
	o.fails("attach unused --vm c", 1, "removed")
	o.fails("publish unused.raw --name unused", 1, "removed")
}
