package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// N3330: a builder's daemon was ended in the middle of a part, and the half that it had written got the name.
func TestAPartThatABuildersDaemonStillWritesSpendsNoName(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.write("whole", imagetest.Content(1, mib))
	const publish = "publish disk.raw --name a --part memory=memory"
	daemon := func(script string) string {
		return o.script("daemon", "rm -f detached memory; cp whole disk.raw\nsetsid sh -c '"+script+"' &\n"+awaitFile("detached"))
	}
	o.fails(publish+daemon("exec >memory; head -c 1000 whole; touch detached; sleep 600"), 1, "still at work on")
	if names := o.names(); names != "" {
		t.Fatalf("the images are %s", names)
	}
	o.run(publish + daemon("cp whole memory; touch detached; sleep 600"))
	whole := must.Get(os.ReadFile(o.path("whole")))
	o.exports("a", imageFiles{"": whole, "memory": whole})
}

func TestPublishingAgainRepairsAnImageWithParts(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	files, other := someFiles(), someFiles()
	other["state"][0]++
	digest := runJSON[partsResult](o, o.publishLine("snap", files)).Digest
	for _, lost := range []string{"images", "packs"} {
		must.Pass(t, o.Origins.Stop())
		for _, path := range must.Get(filepath.Glob(filepath.Join(o.Origins[0].Data, lost, "*"))) {
			must.Pass(t, os.Remove(path))
		}
		o.start(o.Origins)
		o.eventually("images", "snap")
		o.fails(o.publishLine("snap", other), 1, digest)
		o.fails("publish snap.raw --name snap", 1, digest)
		o.eventually(o.publishLine("snap", files), digest)
		o.run("gc --grace 0")
		o.exports("snap", files)
	}
	o.eventually("backup --store " + o.Origins[0].Data + " --out backup")
	o.restoreFarm("backup")
	o.eventually("forget --lost-history")
	o.eventually("inspect snap")
	o.exports("snap", files)
}

func TestAKilledEarlyPublishTakesOnlyItsOwnParts(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	files, other := someFiles(), someFiles()
	other["memory"][0]++
	o.publishLine("rc", files)
	config := publish.Config{Name: "rc", Stream: bytes.NewReader(files[""])}
	for part := range files {
		if part != "" {
			config.Parts = append(config.Parts, publish.PartFile{Name: part, Path: o.path("rc." + part)})
		}
	}
	client := must.Get(originclient.NewClient([]string{o.Origins[0].Addr, o.Origins[1].Addr}, must.Get(keys.Load(o.path("farm.key"))), keys.Publisher))
	defer client.Close()
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	var bootable store.Record
	config.To = func(ctx context.Context) (publish.Destination, error) {
		u, err := upload.Start(ctx, client, upload.Options{Name: "rc", Early: true, Bootable: func(r store.Record) { bootable = r; kill() }})
		return withholding(u), err
	}
	if _, err := publish.Run(ctx, config); err == nil || bootable.Name != "rc" {
		t.Fatalf("the publish has ended with %v, and %q is bootable", err, bootable.Name)
	}
	o.fails(o.publishLine("rc", other), 1, bootable.Digest.String())
	o.fails("publish rc.raw --name rc", 1, bootable.Digest.String())
	o.run(o.publishLine("rc", files)+" --early", bootable.Digest.String())
	o.run("gc --grace 0")
	o.exports("rc", files)
}

// Each file has data in its first and last bytes, so it meets the next one if their offsets are wrong.
func TestFilesThatEndAroundTheSpacingOfPartsStayApart(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	const spacing, edge = 256 << 30, 8192
	for i, size := range []int64{spacing - 4096, spacing - 1, spacing, spacing + 1} {
		name := fmt.Sprint("edge", i)
		ends := func(suffix string) []byte { return imagetest.Content(uint64(10*i+len(suffix)), 2*edge) }
		suffixes := []string{"", ".a", ".bb"}
		for _, suffix := range suffixes {
			file := must.Get(os.Create(o.path(name + suffix)))
			must.Get(file.Write(ends(suffix)[:edge]))
			must.Get(file.WriteAt(ends(suffix)[edge:], size-edge))
			must.Pass(t, file.Close())
		}
		o.run(fmt.Sprintf("publish %s --name %[1]s --part a=%[1]s.a --part bb=%[1]s.bb", name))
		guest := dial(t, o.run(fmt.Sprint("attach ", name, " --vm ", name, " --size ", 4*spacing)))
		expect(t, guest, size-edge, append(ends("")[edge:], make([]byte, 2*edge)...))
		must.Pass(t, guest.Close())
		o.run("commit " + name + " --name committed-" + name)
		o.run("gc --grace 0")
		for image, files := range map[string][]string{name: suffixes, "committed-" + name: {""}} {
			got := runJSON[struct {
				Parts []index.Part
				Data  int `json:"data_bytes"`
			}](o, "export "+image+" out-"+image)
			if len(got.Parts) != len(files)-1 || got.Data > len(files)*3*edge {
				t.Errorf("%s is %+v", image, got)
			}
			for _, suffix := range files {
				file := must.Get(os.Open(o.path("out-" + image + suffix)))
				read := must.Get(io.ReadAll(io.MultiReader(io.NewSectionReader(file, 0, edge), io.NewSectionReader(file, size-edge, edge))))
				if !bytes.Equal(read, ends(suffix)) || image == name && must.Get(file.Stat()).Size() != size {
					t.Errorf("%s%s has other bytes", image, suffix)
				}
				must.Pass(t, file.Close())
			}
		}
	}
}
