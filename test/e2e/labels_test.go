package e2e

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

// inspected spells out the JSON that scripts rely on.
type inspected struct {
	Name, Digest, Parent, Publisher string
	ParentName                      string `json:"parent_name"`
	SourceChecksum                  string `json:"source_checksum"`
	Labels                          map[string]string
	Stored, Unshared                int64
}

func randomMiB(count int, seed string) []byte {
	data := make([]byte, count<<20)
	must.Get(rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(data))
	return data
}

// withLabels runs a line with labels that may have spaces.
func (o operator) withLabels(line string, labels ...string) (string, error) {
	cmd := o.command(o.t.Context(), line)
	for _, label := range labels {
		cmd.Args = append(cmd.Args, "--label", label)
	}
	return probe.Output(cmd)
}

func (o operator) expectListed(flags string, want ...string) {
	o.t.Helper()
	var names []string
	for _, image := range runJSON[[]inspected](o, "images "+flags) {
		names = append(names, image.Name)
	}
	if !slices.Equal(names, want) {
		o.t.Errorf("images %s lists %v, not %v", flags, names, want)
	}
}

func TestInspectSaysWhatAnImageIs(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.run("keygen --from " + o.Key + " --role publisher --label nightly --out ci.key")
	common := randomMiB(6, "common")
	first, second := slices.Concat(common, randomMiB(1, "rc1")), slices.Concat(common, randomMiB(2, "rc2"), make([]byte, 8<<20))
	o.write("rc1.raw", first)
	o.write("rc2.raw", second)
	const note = "a, b = \"c\" \\, <b>$HOME</b> größe \u202etxt"
	_, err := o.withLabels(fmt.Sprintf("publish rc1.raw --name rc1 --key ci.key --sha256 %x", sha256.Sum256(first)), "os=debian", "note="+note, "empty=")
	must.Pass(t, err)
	o.run("publish rc2.raw --name rc2 --tag latest --label os=debian --label branch=main --early")

	expectMiB := func(image inspected, stored, unshared int64) {
		t.Helper()
		if near := func(got, mib int64) bool { return got >= mib<<20 && got <= mib<<20*5/4 }; !near(image.Stored, stored) || !near(image.Unshared, unshared) {
			t.Errorf("%s has %d bytes stored and %d unshared, not about %d and %d MiB", image.Name, image.Stored, image.Unshared, stored, unshared)
		}
	}
	rc1, rc2 := runJSON[inspected](o, "inspect rc1"), runJSON[inspected](o, "inspect latest")
	expectMiB(rc1, 7, 1)
	expectMiB(rc2, 8, 2)
	if !maps.Equal(rc1.Labels, map[string]string{"os": "debian", "note": note, "empty": ""}) || rc1.Publisher != "nightly" ||
		rc1.SourceChecksum != fmt.Sprintf("sha256:%x", sha256.Sum256(first)) || rc2.Name != "rc2" || rc2.Parent != rc1.Digest || rc2.ParentName != "rc1" {
		t.Errorf("inspect gave %+v and %+v", rc1, rc2)
	}
	if text := o.run("inspect rc1@"+rc1.Digest, "os=debian", "nightly", rc1.SourceChecksum, `größe \u202etxt"`); strings.Contains(text, "\u202e") {
		t.Error("a label can reverse a terminal's line")
	}
	o.fails("inspect typo", 1, "not found")
	o.fails("inspect rc1@000000000000", 1, "has digest")

	o.says("publish rc1.raw --name rc1 --label os=other", "keeps the labels")
	o.run("publish rc2.raw --name twin")
	expectMiB(runJSON[inspected](o, "inspect rc2"), 8, 0)
	job := o.command(t.Context(), "run rc1 --commit job-1 --label test=a,b --")
	job.Args = append(job.Args, marking("0")...)
	_, err = probe.Output(job)
	must.Pass(t, err)
	o.expectListed("--label os=debian", "rc1", "rc2")
	o.expectListed("--label os=debian --label branch", "rc2")
	o.expectListed("--label empty=", "rc1")
	o.expectListed("--label test=a,b --prefix job-", "job-1")
	o.expectListed("--prefix tw", "twin")
	o.expectListed("--label os=other")
	o.run("rm rc1 twin job-1")
	expectMiB(runJSON[inspected](o, "inspect rc2"), 8, 8)
}

func TestLabelsPastALimitAreRefusedBeforeAnythingIsWritten(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.write("rc.raw", randomMiB(1, "rc"))
	many := func(count, bytes int) (labels []string) {
		for i := range count {
			labels = append(labels, fmt.Sprintf("%02d=%s", i, strings.Repeat("x", bytes-2)))
		}
		return labels
	}
	for cause, labels := range map[string][]string{
		"not KEY=VALUE":            {"debian"},
		`"" is not a label's key`:  {"=x"},
		"up to 128":                {strings.Repeat("k", 129) + "=x"},
		"two values":               {"os=a", "os=b"},
		"at most 1024 bytes":       {"note=" + strings.Repeat("x", 1025)},
		"at most 32 labels":        many(33, 3),
		"at most 4096 bytes":       append(many(4, 1024), "k="),
		`control character: "\x1b`: {"note=\x1b[2J"},
		"line break":               {"note=1.2\r"},
		"not UTF-8":                {"note=\xff"},
	} {
		if _, err := o.withLabels("publish rc.raw --name rc --origins none --store new", labels...); err == nil || !strings.Contains(err.Error(), "exit status 2") {
			t.Errorf("%.80q gave %v", labels, err)
		} else {
			o.mentions(err.Error(), cause)
		}
	}
	if _, err := os.Stat(o.path("new")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a refused publish has made its store: %v", err)
	}
	_, err := o.withLabels("publish rc.raw --name rc --origins none --store new", many(32, 128)...)
	must.Pass(t, err)
}

func TestLabelsComeFromAStoreAndOutlastTheLog(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1})
	store := o.Origins[0].Data
	o.write("rc.raw", randomMiB(1, "rc"))
	o.run("publish rc.raw --name before --label via=before --store " + store)
	o = o.up()
	o.run("publish rc.raw --name beside --label via=beside --store " + store)
	o.run("publish rc.raw --name sent --label via=sent")
	expect := func() {
		t.Helper()
		for _, name := range []string{"before", "beside", "sent"} {
			o.eventually("inspect "+name, "via="+name)
			if image := runJSON[inspected](o, "inspect "+name); strings.HasPrefix(image.Publisher, "store:") == (name == "sent") {
				t.Errorf("the publisher of %s is %q", name, image.Publisher)
			}
		}
	}
	expect()
	must.Pass(t, errors.Join(o.Hosts.Kill(), o.Origins.Kill()))
	for _, file := range []string{"log.json", "state.json", "catalog.json"} {
		must.Pass(t, os.RemoveAll(filepath.Join(store, file)))
	}
	must.Pass(t, o.Origins.Start())
	expect()
}

func TestTagsGoBackOnceAndMoveOnlyFromWhereTheyWere(t *testing.T) {
	t.Parallel()
	o := witnessed(t, 1).up()
	images := map[string][]byte{}
	for _, name := range []string{"rc1", "rc2", "rc3", "rc4"} {
		images[name] = randomMiB(1, name)
		o.write("rc.raw", images[name])
		o.run("publish rc.raw --tag latest --name " + name)
	}
	atOnce := func(lines ...string) (passed []string) {
		errs := make([]error, len(lines))
		var all sync.WaitGroup
		for i, line := range lines {
			all.Go(func() { _, errs[i] = o.try(line) })
		}
		all.Wait()
		for i, err := range errs {
			if err == nil {
				passed = append(passed, lines[i])
			} else {
				o.mentions(err.Error(), "stays as it is", "exit status 1")
			}
		}
		return passed
	}
	atOnce("tag --back latest", "tag --back latest", "tag --back latest")
	o.run("tag --back latest", "latest is now rc3@", "changed nothing", "--if rc3")
	expect(t, dial(t, o.run("attach latest --vm a")), 0, images["rc3"])
	o.run("tag --back latest --if rc3", "latest is now rc2@")

	must.Pass(t, o.Origins[:1].Kill())
	o.eventually("tag --back latest --if rc2 --json", `"name":"rc1"`, `"was":"rc2"`)
	o.run("tag --back latest --if rc2 --json", `"name":"rc1"`, `"repeat":true`)
	o.fails("tag --back latest --if rc1", 1, "no earlier image")
	won := atOnce("tag rc2 latest --if rc1", "tag rc3 latest --if rc1", "tag rc4 latest --if rc1")
	if len(won) != 1 {
		t.Fatalf("these passed: %q", won)
	}
	o.run(won[0], "changed nothing")
	expect(t, dial(t, o.run("attach latest --vm b")), 0, images[strings.Fields(won[0])[1]])

	o.run("tag rc1 stable --if none")
	o.fails("tag rc2 stable --if none", 1, "points at rc1")
	o.fails("tag --back typo", 1, "not found")
	o.fails("tag --back rc1 latest", 2, "tag --back TAG")
	o.fails("tag rc1", 2, "tag IMAGE TAG")
}

func TestGCRemovesImagesByAge(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	for _, name := range []string{"pr-1", "rc1", "rc2", "rc3"} {
		o.write("rc.raw", randomMiB(1, name))
		o.run("publish rc.raw --name " + name)
	}
	o.run("tag rc1 stable")
	o.run("gc --older-than 30d")
	o.until("a dry run would remove rc2", func() bool { return strings.Contains(o.run("gc --older-than 1ms --dry-run"), "would remove rc2") })
	o.expectListed("", "pr-1", "rc1", "rc2", "rc3")
	for _, step := range []struct{ flags, left string }{{"--prefix pr- --keep-last 0", "rc1 rc2 rc3"}, {"", "rc1 rc3"}} {
		o.until("gc leaves "+step.left, func() bool {
			o.run("gc --json --older-than 1ms "+step.flags, `"removed":[`)
			return o.names() == step.left
		})
	}
	o.fails("gc --older-than 30", 2, "a unit")
	o.fails("gc --older-than 0s", 2, "above 0")
	o.fails("gc --keep-last 0", 2, "at least 1")
}

func TestThePageShowsLabelsAsText(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 1).start()
	o := operator{Rig: f.Rig, t: t}
	page := f.openPage()
	const markup = `note=</code><img src=x onerror="window.ran=1"><script>window.ran=1</script>&amp;{{.}}`
	o.write("next.raw", randomMiB(1, "next"))
	_, err := o.withLabels("publish next.raw --name next", markup, "long="+strings.Repeat("W", 1024))
	must.Pass(t, err)
	page.Await(fmt.Sprintf(`[...document.querySelectorAll(".labels code")].some(label => label.textContent == %q)`, markup))
	page.Await(`!window.ran && !document.querySelector(".labels img, .labels script")`)
	page.Await(`document.querySelector(".labels").offsetWidth < 2 * innerWidth`)
}
