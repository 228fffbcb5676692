package e2e

import (
	"bufio"
	"bytes"
	"context"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/must"
)

func TestAReaderExportsWithoutBeingAHost(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:64MiB")
	o.run("tag rc latest")
	o.run("keygen --from farm.key --role reader --out reader.key", "the reader key")
	export := func(args, file, format string) {
		t.Helper()
		o.run("export --key reader.key "+args+" "+file, file+": rc as "+format)
		tool(t, "qemu-img", "compare", "-f", "raw", "-F", format, o.path("rc.raw"), o.path(file))
		if format == "qcow2" {
			tool(t, "qemu-img", "check", o.path(file))
		}
	}
	export("rc", "a.img", "raw")
	export("latest", "b.qcow2", "qcow2")
	export("--format qcow2 rc", "c.img", "qcow2")
	if hosts := runJSON[dashboard.Farm](o, "farm --key reader.key").Hosts; len(hosts) != 1 {
		t.Errorf("the farm's hosts are %+v", hosts)
	}

	o.fails("export rc a.img", 1, "never overwritten")
	o.fails("export unknown bad", 1, "unknown")
	o.fails("export rc@"+strings.Repeat("0", 64)+" bad", 1, "0000")
	o.fails("export rc absent/bad", 1, "no such file")
	o.fails("export rc bad --format vmdk", 2, "raw or qcow2")
	for _, extension := range []string{"vmdk", "box", "tgz", "lz4", "7z"} {
		o.fails("export rc bad."+extension, 2, "--format")
	}
	o.fails("export rc -", 2, "name a file")
	for _, change := range []string{"publish rc.raw --name rc2", "tag rc other", "rm rc", "gc", "node --data d --listen 127.0.0.1:0"} {
		o.fails(change+" --key reader.key", 2, "wrong role")
	}

	must.Pass(t, o.Origins[:1].Kill())
	export("rc", "d.img", "raw")
	must.Pass(t, o.Origins[1:].Kill())
	o.fails("export rc bad", 75, "origin")
	for _, pattern := range []string{"bad*", "*.partial"} {
		if left := must.Get(filepath.Glob(o.path(pattern))); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	}
}

// withheld uploads only an image's index, as an early publisher may have when the image becomes bootable.
type withheld struct{ *upload.Upload }

func (w withheld) Add(name piece.Name, stored []byte, content store.Content) error {
	if index.IsPage(stored) {
		return w.Upload.Add(name, stored, content)
	}
	return nil
}

func withholding(u *upload.Upload) publish.Destination { return withheld{u} }

// publishEarly publishes an image as rc, through what a test makes of the upload.
func (o operator) publishEarly(ctx context.Context, image []byte, through func(*upload.Upload) publish.Destination, bootable func(store.Record)) error {
	var origins []string
	for _, origin := range o.Origins {
		origins = append(origins, origin.Addr)
	}
	client := must.Get(originclient.NewClient(origins, must.Get(keys.Load(o.path("farm.key"))), keys.Publisher))
	defer client.Close()
	_, err := publish.Run(ctx, publish.Config{Stream: bytes.NewReader(image), Name: "rc", To: func(ctx context.Context) (publish.Destination, error) {
		u, err := upload.Start(ctx, client, upload.Options{Name: "rc", Early: true, Bootable: bootable})
		return through(u), err
	}})
	return err
}

func TestAnExportWaitsForAnEarlyImagesUpload(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	image := o.image("rc.raw", "gen:16MiB")
	export := o.command(t.Context(), "export rc copy.raw --log-level info")
	export.Stderr = nil
	said := bufio.NewScanner(must.Get(export.StderrPipe()))
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	t.Log("the first publish ends with:", o.publishEarly(ctx, image, withholding, func(store.Record) {
		defer kill()
		must.Pass(t, export.Start())
		for said.Scan() && !strings.Contains(said.Text(), "waiting for the image's upload") {
			t.Log(said.Text())
		}
	}))
	must.Pass(t, o.publishEarly(t.Context(), image, func(u *upload.Upload) publish.Destination { return u }, func(store.Record) {}))
	must.Pass(t, export.Wait())
	tool(t, "cmp", o.path("rc.raw"), o.path("copy.raw"))
}
