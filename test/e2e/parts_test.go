package e2e

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// imageFiles are the bytes of an image's parts by name, and of its disk under "".
type imageFiles map[string][]byte

// someFiles has odd lengths, holes, an empty part, and one that looks like a packed file.
func someFiles() imageFiles {
	var seed byte
	noise := func(length int) []byte {
		data := make([]byte, length)
		seed++
		must.Get(rand.NewChaCha8([32]byte{seed}).Read(data))
		return data
	}
	return imageFiles{
		"":       slices.Concat(make([]byte, 8192), noise(2*mib+77)),
		"memory": slices.Concat(noise(mib), make([]byte, 3*mib), noise(mib), make([]byte, mib)),
		"state":  noise(333),
		"empty":  {},
		"zeros":  make([]byte, 5000),
		"initrd": append([]byte("\x1f\x8b\x08"), noise(70_001)...),
	}
}

// publishLine writes the files, and returns the command that publishes them, with the parts in any order.
func (o operator) publishLine(name string, files imageFiles) string {
	o.write(name+".raw", files[""])
	line := "publish " + name + ".raw --name " + name
	for part, data := range files {
		if part != "" {
			o.write(name+"."+part, data)
			line += fmt.Sprintf(" --part %s=%s.%[1]s", part, name)
		}
	}
	return line
}

// exports checks that an image has exactly these files.
func (o operator) exports(name string, want imageFiles) {
	o.t.Helper()
	dir := must.Get(os.MkdirTemp(o.Dir, "export"))
	o.run("export " + name + " " + dir + "/out")
	got := imageFiles{}
	for _, entry := range must.Get(os.ReadDir(dir)) {
		part := filepath.Ext(entry.Name())
		got[part[min(1, len(part)):]] = must.Get(os.ReadFile(filepath.Join(dir, entry.Name())))
	}
	if !maps.EqualFunc(got, want, bytes.Equal) {
		o.t.Errorf("%s has other bytes, in the files %q", name, slices.Sorted(maps.Keys(got)))
	}
}

type partsResult struct {
	Digest      string
	Size, Added int64
	Parts       []index.Part
}

func TestAnImageAndItsPartsAreOneThing(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	files := someFiles()
	first := runJSON[partsResult](o, o.publishLine("snap", files)+" --tag latest --warm")
	want := []index.Part{{Name: "empty"}, {Name: "initrd", Size: 70_004}, {Name: "memory", Size: 6 * mib}, {Name: "state", Size: 333}, {Name: "zeros", Size: 5000}}
	for _, got := range []partsResult{first, runJSON[partsResult](o, "inspect latest")} {
		if !slices.Equal(got.Parts, want) || got.Size != int64(len(files[""])) {
			t.Errorf("the image is %+v", got)
		}
	}
	if cached := runJSON[nodeapi.Status](o, "status").Cache.Bytes; cached < 4*mib {
		t.Errorf("the warmed host has only %d bytes", cached)
	}
	o.run("inspect snap", "Part initrd:", "70,004 bytes")
	o.exports("latest", files)
	guest := dial(t, o.run("attach latest --vm guest"))
	expect(t, guest, 0, files[""])
	if size := runJSON[[]struct{ Size int64 }](o, "vms")[0].Size; size != (first.Size+511)/512*512 {
		t.Errorf("the guest's disk has %d bytes", size)
	}

	// The digest is the same in any store and order, and covers each name, length and byte.
	o.run(o.publishLine("snap", files), first.Digest)
	o.run(o.publishLine("snap", files)+" --origins none --store own", first.Digest)
	for _, change := range []func(imageFiles){
		func(f imageFiles) { delete(f, "empty") },
		func(f imageFiles) { f["empty"] = []byte{0} },
		func(f imageFiles) { f["status"] = f["state"]; delete(f, "state") },
		func(f imageFiles) { f["memory"][9]++ },
		func(f imageFiles) { f[""][9]++ },
		func(f imageFiles) { maps.DeleteFunc(f, func(part string, _ []byte) bool { return part != "" }) },
	} {
		other := someFiles()
		change(other)
		o.fails(o.publishLine("snap", other), 1, "its digest is")
	}

	// The next release shares pieces, which outlast the first one, a gc and a restore.
	next := someFiles()
	next["memory"][9]++
	next[""] = append(next[""], "longer"...)
	if added := runJSON[partsResult](o, o.publishLine("next", next)+" --early --tag latest").Added; added > mib/2 {
		t.Errorf("the next release took %d bytes", added)
	}
	must.Pass(t, guest.Close())
	o.run("detach guest --discard")
	o.run("rm snap")
	o.run("gc --grace 0")
	o.exports("next", next)
	o.eventually("backup --store " + o.Origins[0].Data + " --out backup")
	o.run("verify --origins none --store backup", " 0 damaged")
	o.restoreFarm("backup")
	o.eventually("forget --lost-history")
	o.eventually("inspect next")
	o.exports("next", next)
}

func TestADiskThatIsMadeFromAnImageGetsNoneOfItsParts(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	files := someFiles()
	files[""] = files[""][:2*mib]
	digest := runJSON[partsResult](o, o.publishLine("snap", files)).Digest

	o.run("attach snap --vm idle")
	o.run("commit idle --name same")
	o.exports("same", imageFiles{"": files[""]})
	o.run("publish snap.raw --name again --parent snap")
	o.exports("again", imageFiles{"": files[""]})

	// These disks reach over the parts' offsets in the index.
	const large = 2 << 40
	guest := dial(t, o.run(fmt.Sprint("attach snap --vm builder --size ", large)))
	expect(t, guest, 768<<30, make([]byte, mib))
	must.Pass(t, guest.WriteAt([]byte("written"), 9), guest.Close())
	o.run("commit builder --name committed")
	tool(t, "qemu-img", "create", "-f", "qcow2", "-u", "-F", "raw", "-b", digest, o.path("overlay.qcow2"), fmt.Sprint(large))
	tool(t, "qemu-io", "-c", "open -o driver=qcow2,backing.driver=raw,backing.file.filename="+o.path("snap.raw")+" "+o.path("overlay.qcow2"), "-c", "write -P 1 0 512")
	o.run("publish overlay.qcow2 --name overlay --base snap")
	for _, name := range []string{"committed", "overlay"} {
		got := runJSON[struct {
			partsResult
			Data int64 `json:"data_bytes"`
		}](o, "export "+name+" "+name+".out.qcow2")
		if len(got.Parts) > 0 || got.Data > 2*mib || got.Size != large {
			t.Errorf("%s is %+v", name, got)
		}
		expect(t, dial(t, o.run("attach "+name+" --vm "+name)), 4096, files[""][4096:])
	}

	// A builder's parts are read once it has ended.
	o.write("build", []byte("cp snap.raw built.raw && cp snap.state built.state"))
	o.write("built.state", []byte("of an earlier build"))
	o.run("publish built.raw --name built --part state=built.state -- sh build")
	o.exports("built", imageFiles{"": files[""], "state": files["state"]})
}

func TestBadPartsPublishAndExportNothing(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.run(o.publishLine("snap", someFiles()))
	must.Pass(t, syscall.Mkfifo(o.path("pipe"), 0o600))
	const line = "publish snap.raw --name bad --part "
	many := "a=snap.state"
	for i := range index.MaxParts {
		many += fmt.Sprintf(" --part p%d=snap.state", i)
	}
	for parts, cause := range map[string]string{
		"memory": "PART=FILE", "memory=": "PART=FILE", "memory=-": "PART=FILE", "=snap.state": "not a part's name", "../a=snap.state": "not a part's name",
		"a=snap.state --part a=snap.memory": "two parts", many: "at most 16",
	} {
		o.fails(line+parts, 2, cause)
	}
	o.fails(line+"a=absent", 1, "no such file")
	o.fails(line+"a=pipe", 1, "not a regular file")
	o.fails(line+"a=.", 1, "not a regular file")
	o.fails(line+"a=/proc/version", 1, "more bytes than its length") // N3331: it was published as an empty part.
	writer := must.Get(os.OpenFile(o.path("snap.memory"), os.O_WRONLY, 0))
	o.fails(line+"memory=snap.memory", 1, "wait until its writer has closed it")
	must.Pass(t, writer.Close())

	// A part changes while the disk arrives. The pipe holds less than the disk, so the publish has opened the part by then.
	disk := someFiles()[""]
	cmd := o.command(t.Context(), fmt.Sprint("publish - --name bad --part state=snap.state --size ", 8*len(disk)))
	cmd.Stdin = io.MultiReader(bytes.NewReader(bytes.Repeat(disk, 7)), onRead(func() { o.write("snap.state", make([]byte, 333)) }), bytes.NewReader(disk))
	said, _ := cmd.CombinedOutput()
	o.mentions(string(said), "part state", "changed while")
	if names := o.names(); names != "snap" {
		t.Errorf("the images are %s", names)
	}

	o.write("out.state", []byte("mine"))
	o.fails("export snap out", 1, "never overwritten")
	if left := must.Get(filepath.Glob(o.path("out*"))); len(left) != 1 || string(must.Get(os.ReadFile(left[0]))) != "mine" {
		t.Errorf("a refused export has left %v", left)
	}
}

// onRead is an empty reader that calls a function.
type onRead func()

func (f onRead) Read([]byte) (int, error) { f(); return 0, io.EOF }

func TestTheLastReleaseRefusesAnImageWithParts(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Bin: rigtest.Release(t, lastRelease), Hosts: 2, Witnesses: 1})
	u := &upgrade{operator: o}
	must.Pass(t, o.All().Start())
	o.eventually("images")
	o.originsCount(len(o.Hosts))
	u.settles()
	old, today, files := o.on(o.Hosts[0]), o.on(o.Hosts[1]), someFiles()
	plain := old.publish("plain", smallImage+"1")
	u.install(o.Hosts[1:])
	today.fails(today.publishLine("snap", files), 75, "version 2")

	// One origin has the image, and the other knows only its name.
	u.install(o.Origins[:1])
	today.eventually(today.publishLine("snap", files) + " --min-origins 1 --to " + o.Origins[:1].Addrs())
	_, _ = today.try("gc --grace 0") // It may refuse, and must free nothing of the image.
	u.install(slices.Concat(o.Origins[1:], o.Witnesses))
	today.eventually("images --check")

	old.fails("attach snap --vm refused", 1, "has parts")
	old.fails("export snap refused", 1, "has parts")
	expect(t, dial(t, old.run("attach plain --vm plain")), 0, plain)
	expect(t, dial(t, today.run("attach snap --vm snap")), 0, files[""])
	today.exports("snap", files)
}

func TestAnOriginOfTheLastReleaseFreesNoPieceOfAnImageWithParts(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Bin: rigtest.Release(t, lastRelease), Hosts: 2, Origins: 1})
	old, today, files := o.on(o.Hosts[0]), o.on(o.Hosts[1]), someFiles()
	o.Hosts[1].Bin = rigtest.Binary(t)
	today.run(today.publishLine("snap", files) + " --origins none --store " + o.Origins[0].Data)
	must.Pass(t, o.Origins.Start())
	old.eventually("images", "snap")
	old.until("gc meets the image's root", func() bool {
		said, err := old.try("gc --grace 0")
		if err == nil {
			t.Fatalf("it has collected a store whose index it cannot read: %s", said)
		}
		return strings.Contains(err.Error(), "version 2")
	})
	must.Pass(t, o.Origins.Stop())
	o.Origins[0].Bin = rigtest.Binary(t)
	must.Pass(t, o.Origins.Start())
	today.eventually("inspect snap")
	today.exports("snap", files)
}
