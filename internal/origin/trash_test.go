package origin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/fleet"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
	"swarmboot/test/snapshot"
)

// emptyTrash is gc with no grace. It still spares what hosts claim.
func (r *rig) emptyTrash() originclient.Collected {
	r.t.Helper()
	return r.collect(originclient.Retention{Grace: new(time.Duration(0))})
}

// wantHeld fails unless gc holds a removed image for its grace, and says so.
func (r *rig) wantHeld(record store.Record) {
	r.t.Helper()
	for _, dryRun := range []bool{true, false} {
		trash := r.collect(originclient.Retention{DryRun: dryRun}).Trash
		if len(trash) != 1 || trash[0].Image != record.Name || trash[0].For > catalog.DefaultGrace || trash[0].For < catalog.DefaultGrace-time.Hour {
			r.t.Fatalf("the trash holds %+v, want %s for 7 days (dry run: %v)", trash, record.Name, dryRun)
		}
		r.wantData(record, true)
	}
}

// wantOnlyTheGraceToKeep fails unless gc holds a removed image, and frees it on the operator's word.
func (r *rig) wantOnlyTheGraceToKeep(record store.Record) {
	r.t.Helper()
	r.wantHeld(record)
	r.emptyTrash()
	r.wantData(record, false)
}

// wantFreed fails unless gc frees a removed image at once.
func (r *rig) wantFreed(record store.Record) {
	r.t.Helper()
	if collected := r.collect(originclient.Retention{}); len(collected.Trash) > 0 {
		r.t.Fatalf("gc did %+v", collected)
	}
	r.wantData(record, false)
}

// awaitRow waits until every origin has applied the entry that tells of a host's present run.
func (r *rig) awaitRow(h *host) {
	caller := h.identity.Statement()
	for _, s := range r.origins {
		eventually(r.t, "the log has the host", func() bool {
			var state catalog.State
			must.Do(json.Unmarshal(s.catalog.Snapshot(), &state))
			return state.Hosts[caller.ID].Run == caller.Run
		})
	}
}

// awaitAbsence waits until the log says that no host is calling.
func (r *rig) awaitAbsence() {
	for _, s := range r.origins {
		eventually(r.t, "the hosts are down", func() bool {
			return s.catalog.News() == nil && !slices.ContainsFunc(slices.Collect(maps.Values(s.catalog.Hosts())), func(h catalog.Host) bool { return h.Present })
		})
	}
}

// comeBack starts a host that has left again, with its VMs.
func (r *rig) comeBack(h *host, disk vfs.FS) *host {
	back := r.hostOn(disk, 0)
	back.with(func() { back.vms = h.vms })
	eventually(r.t, "a check-in", func() bool { up, _ := back.count(); return up > 0 })
	return back
}

// Any member that restarts may be on a snapshot, whose lost history had the same bytes under a disk.
func TestWhichRestartsKeepALaterImageInTheTrash(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		origins, witnesses int
		together           [][]int // the members that restart at once, in turn
		counts             bool
	}{
		"a lone origin's":       {1, 0, [][]int{{0}}, true},
		"a pair's":              {2, 0, [][]int{{0, 1}}, true},
		"a pair's, in turn":     {2, 0, [][]int{{0}, {1}}, false},
		"two of three members'": {2, 1, [][]int{{0, 1}}, true},
		"every member's":        {2, 1, [][]int{{0, 1, 2}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newFarm(t, c.origins, c.witnesses)
				r.publish("before", numbered(1))
				for _, group := range c.together {
					r.settle()
					for _, i := range group {
						r.members()[i].stop()
					}
					r.start()
				}
				after := r.publish("after", numbered(2))
				must.Pass(t, r.remove("after"))
				if c.counts {
					r.wantOnlyTheGraceToKeep(after)
				} else {
					r.wantFreed(after)
				}
			})
		})
	}
}

func TestWhichRestartsKeepAnImageInTheTrash(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		counts  bool
		restart func(r *rig, h *host, disk vfs.FS)
	}{
		"a new host":  {false, func(r *rig, _ *host, _ vfs.FS) { r.awaitRow(r.joined(1)) }},
		"a witness's": {false, func(r *rig, _ *host, _ vfs.FS) { r.witnesses[0].restart() }},
		"an origin's": {true, func(r *rig, _ *host, _ vfs.FS) { r.origins[1].restart() }},
		"a host's":    {true, func(r *rig, h *host, disk vfs.FS) { h.leave(); r.awaitRow(r.comeBack(h, disk)) }},
		"a forgotten origin": {true, func(r *rig, _ *host, _ vfs.FS) {
			gone := r.origins[1]
			gone.stop()
			r.origins = r.origins[:1]
			must.Get(r.client(keys.Publisher).Forget(r.t.Context(), gone.addr, false))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, disk := newFarm(t, 2, 1), crashfs.New(1)
				h := r.hostOn(disk, 0)
				h.await(t, 1, 0)
				r.awaitRow(h)
				before := r.publish("before", numbered(1))
				c.restart(r, h, disk)
				r.settle()
				after := r.publish("after", numbered(2))
				eventually(t, "the hosts are up", func() bool {
					return !slices.ContainsFunc(r.origins, func(s *site) bool { return s.fleet.CheckIns() == 0 })
				})
				must.Pass(t, r.remove("after"))
				r.wantFreed(after)
				must.Pass(t, r.remove("before"))
				if c.counts {
					r.wantOnlyTheGraceToKeep(before)
				} else {
					r.wantFreed(before)
				}
			})
		})
	}
}

func TestTheGraceRunsOnlyWithTheFarmAndALaterRestartDoesNotRenewIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 1)
		record := r.publish("rc", tinyImage)
		left := func() time.Duration { return r.collect(originclient.Retention{}).Trash[0].For }
		r.origins[0].restart()
		must.Pass(t, r.remove("rc"))
		r.wantHeld(record)

		began, before := time.Now(), left()
		r.stop()
		const off = time.Second
		time.Sleep(off)
		r.start()
		after := left()
		if passed := before - after; passed < fleet.ReturnTime/2 || passed > time.Since(began)-off {
			t.Errorf("%v of the grace passed in %v, of which the farm was off for %v", passed, time.Since(began), off)
		}
		grace := catalog.DefaultGrace - after + time.Second
		eventually(t, "a shorter grace ends", func() bool { return len(r.collect(originclient.Retention{Grace: &grace}).Trash) == 0 })
		r.wantData(record, false)
	})
}

// The lost origin has served a host while the log could take no entry, so nothing that is left knows of that host.
func TestAHostThatOnlyALostOriginKnewKeepsItsImage(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(r *rig, lost *site, backup vfs.FS){
		"a restart":     func(*rig, *site, vfs.FS) {},
		"a backup":      func(_ *rig, lost *site, backup vfs.FS) { lost.disk = backup },
		"an empty disk": func(_ *rig, lost *site, _ vfs.FS) { lost.disk = crashfs.New(2) },
		"forget": func(r *rig, lost *site, _ vfs.FS) {
			r.origins = r.origins[:1]
			r.origins[0].start()
			must.Get(r.client(keys.Publisher).Forget(r.t.Context(), lost.addr, true))
			must.Pass(r.t, r.client(keys.Publisher).Pardon(r.t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, disk := newRig(t, 2), crashfs.New(1)
				left, lost := r.origins[0], r.origins[1]
				r.publish("first", numbered(1))
				backup, record := lost.backup(), r.publish("rc", tinyImage)
				left.stop()
				h := r.hostOn(disk, 0)
				must.Pass(t, h.attach(t.Context(), "rc"))
				h.leave()
				lost.stop()
				goOn(r, lost, backup)
				r.start()
				r.awaitCopies("rc")
				must.Pass(t, r.remove("rc"))
				r.collect(originclient.Retention{})
				r.wantData(record, true)

				h = r.comeBack(h, disk) // its claim undoes the release
				r.emptyTrash()
				r.wantData(record, true)
				h.detachAll()
				r.wantOnlyTheGraceToKeep(record)
			})
		})
	}
}

func TestAHostThatABackupHidesKeepsItsImage(t *testing.T) {
	t.Parallel()
	for _, origins := range []int{1, 2} {
		t.Run(fmt.Sprint(origins, " origins"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, disk := newRig(t, origins), crashfs.New(1)
				r.publish("first", numbered(1))
				h := r.hostOn(disk, 0)
				must.Pass(t, h.attach(t.Context(), "first"))
				r.origins[0].heard("first")
				h.leave()
				r.awaitAbsence()
				record := r.publish("last", numbered(2))
				backups := r.backup()
				h = r.comeBack(h, disk)
				must.Pass(t, h.attach(t.Context(), "last"))
				h.leave()
				r.restore(backups)
				must.Pass(t, r.remove("last"))
				r.wantHeld(record)
			})
		})
	}
}

// copyTree starts no process, which would for a moment hold the ports that other tests have closed.
func copyTree(from, to string, copyFile func(from, to string) error) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(filepath.Join(to, path), 0o700))
		}
		return copyFile(filepath.Join(from, path), filepath.Join(to, path))
	})
}

func TestABackupOfHardLinksStaysAsItWasAndHidesNoHost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, backup := rigOnRealDisks(t, 1), filepath.Join(t.TempDir(), "backup")
		only, record := r.origins[0], r.publish("rc", tinyImage)
		only.stop()
		must.Pass(t, copyTree(only.dir, backup, os.Link), snapshot.Disguise(backup))
		only.start()
		h := r.joined(0)
		must.Pass(t, h.attach(t.Context(), "rc"))
		r.awaitRow(h)
		h.leave()
		only.stop()
		must.Pass(t, os.RemoveAll(only.dir), os.Rename(backup, only.dir))
		r.start()
		if hosts := only.catalog.Hosts(); len(hosts) > 0 {
			t.Errorf("the origin has written %+v into its backup", hosts)
		}
		must.Pass(t, r.remove("rc"))
		r.wantOnlyTheGraceToKeep(record)
	})
}

// The host's folder is put back to a copy from before the attach, which says in good faith that it uses nothing.
func TestACopyOfAHostDoesNotFreeTheOriginalsImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, disk := newRig(t, 2), crashfs.New(1)
		record, h := r.publish("rc", tinyImage), r.hostOn(disk, 0)
		must.Pass(t, h.attach(t.Context(), "rc"))
		h.detachAll()
		must.Pass(t, h.identity.Save())
		r.awaitRow(h)
		h.leave()
		r.awaitAbsence()
		copied := r.hostOn(disk.Crash(), 0) // meanwhile the original attaches the image from memory, out of reach
		copied.await(t, 1, 0)
		must.Pass(t, r.remove("rc"))
		r.collect(originclient.Retention{})
		r.wantData(record, true)
	})
}

func TestAHostThatWasSilentThroughoutAnImagesLifeDoesNotHoldIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		early, h := r.publish("early", numbered(1)), r.joined(0)
		r.awaitRow(h)
		h.leave()
		r.awaitAbsence()
		late := r.publish("late", numbered(2))
		must.Pass(t, r.remove("early"), r.remove("late"))
		r.wantFreed(late)
		if spares := r.emptyTrash().Origins[r.origins[0].addr].SparedFor; len(spares) != 1 || spares[0].Host != h.addr || spares[0].Up || spares[0].InUse {
			t.Errorf("gc spared %+v", spares)
		}
		r.wantData(early, true)
		must.Get(r.client(keys.Publisher).Forget(t.Context(), h.addr, false))
		r.wantFreed(early)
	})
}

func TestGCNeedsEveryOriginAndNoWitness(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newFarm(t, 2, 1)
		record := r.publish("rc", tinyImage)
		must.Pass(t, r.remove("rc"))
		_, err := r.client(keys.Publisher, r.origins[0]).Collect(t.Context(), originclient.Retention{})
		wantWords(t, err, "needs every origin")
		r.wantData(record, true)
		r.witnesses[0].stop()
		r.wantFreed(record)
	})
}
