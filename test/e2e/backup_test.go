package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// releaseNonstop publishes rc1, rc2 and so on under the tag latest, and removes and collects the older ones, until stop.
// released is the number of the last publish that has returned.
func (o operator) releaseNonstop() (released *atomic.Int64, stop func()) {
	released = new(atomic.Int64)
	var done atomic.Bool
	var all sync.WaitGroup
	insist := func(line string) {
		_, err := o.try(line)
		for exitCodeOf(err) == 75 {
			_, err = o.try(line)
		}
		if err != nil {
			o.t.Error(err)
			done.Store(true)
		}
	}
	all.Go(func() {
		for n := int64(1); !done.Load(); n++ {
			data := make([]byte, mib)
			must.Get(rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(data[4096:]))
			o.write(fmt.Sprintf("rc%d.raw", n), data)
			insist(fmt.Sprintf("publish rc%d.raw --name rc%[1]d --tag latest", n))
			released.Store(n)
		}
	})
	all.Go(func() {
		for removed := int64(0); !done.Load(); insist("gc --grace 0") {
			for ; removed < released.Load()-2; removed++ {
				insist(fmt.Sprint("rm rc", removed+1))
			}
		}
	})
	stop = func() { done.Store(true); all.Wait() }
	o.t.Cleanup(stop)
	return released, stop
}

// restoreFarm starts the first origin on a copy of a backup, and the other members on nothing.
func (o operator) restoreFarm(backup string) {
	must.Pass(o.t, o.Members().Wipe(), os.RemoveAll(o.Origins[0].Data))
	tool(o.t, "cp", "-a", o.path(backup), o.Origins[0].Data)
	o.up()
}

func TestBackupsTakenUnderLoadRestoreTheFarm(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]rig.Config{"a lone origin": {Hosts: 1, Origins: 1}, "a pair and a witness": {Hosts: 1, Witnesses: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := operatorOf(t, config).up()
			kept := o.publish("kept", smallImage+"1")
			uri := o.run("attach kept --vm old")
			o.run("rm kept")
			o.issue("node", "leaked")
			o.eventually("revoke leaked --force")
			o.saves(o.Origins[0], "keys.json", "leaked")

			released, stop := o.releaseNonstop()
			const backups = 6
			var before, after [backups]int64 // the tag's image at each is among these
			reuse := ""
			for i := range backups {
				o.until("another release is out", func() bool { return released.Load() > after[max(0, i-1)] })
				before[i] = released.Load()
				o.eventually(fmt.Sprint("backup --store ", o.Origins[0].Data, " --out b", i, reuse)) // one of three members may be behind
				after[i], reuse = released.Load()+1, fmt.Sprint(" --reuse b", i)
			}
			stop()
			for i := range backups {
				o.run(fmt.Sprint("verify --origins none --store b", i), " 0 damaged")
			}

			// The host outlives the members, and has heard of a change that the backup lacks.
			o.run("untag latest")
			o.publish("later", smallImage+"2")
			o.run("rm later")
			o.saves(o.Hosts[0], "host.json", `"later"`)
			o.restoreFarm(fmt.Sprint("b", backups-1))
			o.comesToSay("farm", "--lost-history")
			o.eventually("forget --lost-history")
			o.eventually("tags", "latest")
			expect(t, dial(t, uri), 0, kept)

			// Nothing is left but one backup.
			must.Pass(t, o.Hosts.Kill(), os.RemoveAll(o.Hosts[0].Data), os.RemoveAll(o.path("b2")))
			o.restoreFarm("b3")
			o.comesToSay("farm", "restored from the backup of")
			o.fails("attach latest --vm new --confirmed", 75, "--lost-history")
			o.eventually("forget --lost-history", "revoked after its backup of")
			if len(o.Origins) > 1 {
				o.eventually("images --check")
			}
			o.eventually("tags")
			var latest int64
			must.Get(fmt.Sscanf(runJSON[struct{ Image string }](o, "attach latest --vm new").Image, "rc%d", &latest))
			if latest < before[3] || latest > after[3] {
				t.Errorf("latest is rc%d, and was from rc%d to rc%d during the backup", latest, before[3], after[3])
			}
			for name := range strings.FieldsSeq(o.names()) {
				expect(t, dial(t, o.run("attach "+name+" --vm "+name)), 0, must.Get(os.ReadFile(o.path(name+".raw"))))
			}
			o.refuseLeakedKey(o.All())
		})
	}
}

func TestABackupCopiesOnlyWhatIsNewAndNeverHidesDamage(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1})
	o.image("rc.raw", smallImage+"1")
	o.run("publish rc.raw --name rc --store store --origins none")
	first := runJSON[offline.BackedUp](o, "backup --store store --out first/")
	second := runJSON[offline.BackedUp](o, "backup --store store --out second --reuse first")
	if first.Images != 1 || first.Reused != 0 || second.Copied > 4096 || second.Copied+second.Reused != first.Copied {
		t.Errorf("got %+v, and then %+v", first, second)
	}
	o.fails("backup --store store --out first", 1, "never overwritten")
	o.fails("backup --store stroe --out third", 1, "no store in stroe")
	o.fails("backup --store store --out third --reuse frist", 1, "no store in frist")
	o.fails("backup --store store --out unmounted/third", 1, "no such file")
	must.Pass(t, os.Mkdir(o.path("mine.incomplete"), 0o700))
	o.write("mine.incomplete/notes", nil)
	o.fails("backup --store store --out mine", 1, "in use")
	must.Pass(t, os.Mkdir(o.path("store/packs/unreadable.pack"), 0o700))
	o.fails("backup --store store --out third", 1, "unreadable.pack")
	if left := must.Get(filepath.Glob(o.path("third*"))); len(left) > 0 {
		t.Errorf("a failed copy left %v", left)
	}
	must.Pass(t, os.Remove(o.path("store/packs/unreadable.pack")))

	pack := must.Get(filepath.Glob(o.path("store/packs/*")))[0]
	sound := must.Get(os.ReadFile(pack))
	sound[len(sound)/3] ^= 1
	must.Pass(t, os.WriteFile(pack, sound, 0o644))
	o.fails("backup --store store --out third", 75, "all but these images: rc")
	o.fails("backup --store third.incomplete --out third", 1, "in use")
	o.run("backup --store store --out third --reuse second") // which has the pack from before the rot
	o.run("verify --origins none --store third", "1 image: 0 damaged")
}

func TestABackupThatCouldNotRestoreTheFarmFails(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	o.publish("rc", smallImage+"1")
	o.saves(o.Origins[0], "catalog.json", "founded")
	must.Pass(t, o.Origins.Stop(), os.Symlink(o.Origins[0].Data, o.path("store")), os.Symlink("store/packs", o.path("link")))
	o.fails("backup --store store --out link/b", 1, "inside the store")
	o.fails("backup --store store --out b --reuse "+o.Origins[0].Data, 1, "the store itself")
	o.run("backup --store store --out sound")

	o.write("store/keys.json", []byte("rot"))
	o.fails("backup --store store --out b", 75, "no revocations")
	must.Pass(t, os.Remove(o.path("store/log.json")), os.Remove(o.path("store/state.json")))
	o.fails("backup --store store --out b", 75, "lost its log")
	must.Pass(t, os.MkdirAll(o.path("emptied/packs"), 0o700))
	o.fails("backup --store emptied --out b", 75, "the store is empty")
}

func (o operator) rot(path string) {
	data := must.Get(os.ReadFile(path))
	data[len(data)/3] ^= 1
	stamp := must.Get(os.Stat(path)).ModTime()
	must.Pass(o.t, os.WriteFile(path, data, 0o644), os.Chtimes(path, stamp, stamp))
}

func TestABackupCopiesAgainAPackThatHasRottedInTheLastOne(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1})
	for _, n := range []string{"1", "2"} {
		o.image("rc"+n+".raw", smallImage+n)
		o.run("publish rc" + n + ".raw --store store --origins none --name rc" + n)
	}
	o.run("backup --store store --out first")
	o.rot(must.Get(filepath.Glob(o.path("first/packs/*")))[0])
	if second := runJSON[offline.BackedUp](o, "backup --store store --out second --reuse first"); second.Reused == 0 {
		t.Error("the sound pack was not reused")
	}
	o.run("verify --origins none --store second", "2 images: 0 damaged")
}

func TestAnAttemptAtABackupGoesOnlyForABetterOne(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1})
	for n, folder := range []string{"store", "store", "replaced"} {
		name := fmt.Sprint("rc", n)
		o.image(name+".raw", fmt.Sprint(smallImage, n+1))
		o.run("publish " + name + ".raw --origins none --name " + name + " --store " + folder)
	}
	wantLeft := func(out string, want int) {
		t.Helper()
		if left := must.Get(filepath.Glob(o.path(out + "*.incomplete"))); len(left) != want {
			t.Errorf("the attempts are %v, and should be %d", left, want)
		}
	}
	pack := must.Get(filepath.Glob(o.path("store/packs/*")))[0]
	o.rot(pack)
	for _, out := range []string{"mended", "lost", "lost", "lost"} {
		o.fails("backup --store store --out "+out, 75, out+".incomplete")
		wantLeft(out, 1)
	}
	o.says("backup --store replaced --out lost", "lost.incomplete")
	wantLeft("lost", 1)
	o.rot(pack)
	o.run("backup --store store --out mended")
	wantLeft("mended", 0)
}

func TestALostRecordComesBackWithItsLabels(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	o.image("rc.raw", smallImage+"1")
	o.eventually("publish rc.raw --name rc --label branch=stable")
	record := filepath.Join(o.Origins[0].Data, "images/rc.json")
	must.Pass(t, o.Origins.Stop(), os.Remove(record))
	o.run("backup --out b --store " + o.Origins[0].Data)
	o.run("verify --origins none --store "+o.Origins[0].Data, "repaired")
	for _, path := range []string{record, o.path("b/images/rc.json")} {
		if !strings.Contains(string(must.Get(os.ReadFile(path))), "stable") {
			t.Errorf("%s has lost the label", path)
		}
	}
}

func TestABackupOfADeadMemberFailsUnlessItIsToBeUnconfirmed(t *testing.T) {
	t.Parallel()
	o := witnessed(t, 1).up()
	o.publish("rc", smallImage+"1")
	backup := "backup --store " + o.Origins[1].Data + " --out "
	o.eventually(backup + "current")
	must.Pass(t, o.Origins[1:].Stop())
	o.eventually("revoke leaked --force")
	o.fails(backup+"stale", 75, "lacks the revocation of leaked")
	o.eventually("tag rc latest")
	o.fails(backup+"stale", 75, "lacks changes")
	must.Pass(t, o.Members().Kill())
	o.fails(backup+"stale", 75, "the farm has not confirmed it")
	o.run(backup + "stale --unconfirmed")
}

func TestABackupsRevocationsOutlastDamageToOneFile(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1})
	o.start(o.Origins)
	o.issue("node", "leaked")
	o.publish("rc", smallImage+"1")
	o.eventually("revoke leaked --force")
	must.Pass(t, os.WriteFile(filepath.Join(o.Origins[0].Data, "keys.json"), nil, 0o644))
	o.saves(o.Origins[0], "keys.json", "leaked")
	o.run("backup --out b --store " + o.Origins[0].Data)
	o.rot(o.path("b/keys.json"))
	o.fails("verify --origins none --store b", 1, "keys.json")
	must.Pass(t, o.Origins.Kill(), os.RemoveAll(o.Origins[0].Data), os.Rename(o.path("b"), o.Origins[0].Data))
	o.start(o.Origins)
	o.refuseLeakedKey(o.Origins)
	o.logs(o.Origins[0], "revoke --list")
}

func TestVerifyLeavesANewRecordToTheOrigin(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	o.publish("rc", smallImage+"1")
	dir := o.Origins[0].Data
	must.Pass(t, o.Origins.Stop(), os.Remove(filepath.Join(dir, "images/rc.json")))
	defer must.Get(store.Claim(vfs.OS, dir))() // as an origin that is about to write it
	o.run("verify --origins none --store "+dir, " 0 damaged")
}

func TestVerifyAndBackupExcuseAnImageThatWasNeverSafe(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	t.Log("the publish ends with:", o.publishEarly(ctx, o.image("rc.raw", "gen:16MiB"), withholding, func(store.Record) { kill() }))
	for _, out := range []string{"live", "removed"} {
		o.run("verify --origins none --store "+o.Origins[0].Data, " 0 damaged")
		done := runJSON[offline.BackedUp](o, "backup --store "+o.Origins[0].Data+" --out "+out)
		if named := slices.Contains(done.Unfinished, "rc"); named != (out == "live") {
			t.Errorf("with the image %s, the backup is %+v", out, done)
		}
		o.eventually("rm rc")
	}
}
