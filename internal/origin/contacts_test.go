package origin

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
)

// A loss is how the operator goes on without a stopped origin's disk. It returns the origins that are left.
type loss func(r *rig, left, lost *site, backup vfs.FS) []*site

func replaceDisk(r *rig, _, lost *site, disk vfs.FS) []*site {
	lost.disk = disk
	lost.start()
	eventually(r.t, "it copies the image", func() bool { return lost.has("rc") })
	return r.origins
}

var losses = map[string]loss{
	"a backup":      replaceDisk,
	"an empty disk": func(r *rig, left, lost *site, _ vfs.FS) []*site { return replaceDisk(r, left, lost, crashfs.New(2)) },
	"forget": func(r *rig, left, lost *site, _ vfs.FS) []*site {
		must.Get(r.client(keys.Publisher, left).Forget(r.t.Context(), lost.addr, false))
		return []*site{left}
	},
	"a new list of peers": func(_ *rig, left, _ *site, _ vfs.FS) []*site {
		left.peers = []string{left.addr}
		left.restart()
		return []*site{left}
	},
	"a backup, with the other's contacts rotten": func(r *rig, left, lost *site, backup vfs.FS) []*site {
		left.stop()
		must.Do(vfs.ReplaceFile(left.disk, left.dir+"/contacts.json", []byte("rot"), 0o600))
		left.start()
		return replaceDisk(r, left, lost, backup)
	},
	"a backup, with the other's contacts gone": func(r *rig, left, lost *site, backup vfs.FS) []*site {
		left.stop()
		must.Pass(r.t, left.disk.Remove(left.dir+"/contacts.json"))
		left.start()
		return replaceDisk(r, left, lost, backup)
	},
	"a backup that catches up out of reach": catchUpOutOfReach,
	"an empty disk that catches up behind a stranger": func(r *rig, left, lost *site, _ vfs.FS) []*site {
		stranger := catalog.Exchange{From: "retired", Rules: catalog.Rules, Facts: catalog.Facts{Farm: catalog.Farm{ID: left.catalog.Farm(), Founded: true}}}
		must.Get(left.catalog.Serve(stranger))
		defer func() {
			must.Get(left.catalog.Sync(r.t.Context(), lost.addr))
			must.Get(left.catalog.Serve(stranger))
		}()
		return catchUpOutOfReach(r, left, lost, crashfs.New(2))
	},
}

func catchUpOutOfReach(r *rig, left, lost *site, disk vfs.FS) []*site {
	addr := lost.addr
	lost.addr = loopback.Own()
	replaceDisk(r, left, lost, disk)
	lost.stop()
	left.restart()
	lost.addr = addr
	lost.start()
	return r.origins
}

// beforeALoss returns a farm of two that has the image rc, and a backup of the second origin from before that.
func beforeALoss(t *testing.T) (r *rig, left, lost *site, backup vfs.FS) {
	r = newRig(t, 2)
	left, lost = r.origins[0], r.origins[1]
	r.publish("first", randomImage(1, 4096))
	backup = lost.backup()
	r.publish("rc", tinyImage)
	must.Get(left.catalog.Sync(t.Context(), lost.addr))
	must.Do(left.catalog.SaveContacts())
	return r, left, lost, backup
}

func TestAHostThatOnlyALostOriginKnewKeepsItsImage(t *testing.T) {
	t.Parallel()
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, left, lost, backup := beforeALoss(t)
			r.serveAlone(lost)
			left.start()
			r.wantOperatorsWord(lose(r, left, lost, backup)...)
		})
	}
}

// serveAlone lets a new host attach rc through one origin while any other is off. Then everything is off.
func (r *rig) serveAlone(only *site) {
	for _, s := range r.origins {
		if s != only {
			s.stop()
		}
	}
	h := r.host(0)
	must.Pass(r.t, h.attach(r.t.Context(), "rc"))
	h.leave()
	only.stop()
}

// wantOperatorsWord removes rc, which gc must spare until one ID is forgotten.
func (r *rig) wantOperatorsWord(origins ...*site) {
	r.t.Helper()
	ctx, operator := r.t.Context(), r.client(keys.Publisher, origins...)
	must.Get(operator.Remove(ctx, []string{"rc"}))
	freed := must.Get(operator.Collect(ctx, originapi.Retention{})).Origins[origins[0].addr]
	if len(freed.Images) > 0 || len(freed.SparedFor) != 1 || !catalog.IsID(freed.SparedFor[0].ID) {
		r.t.Fatalf("gc did %+v", freed)
	}
	must.Get(operator.Forget(ctx, freed.SparedFor[0].ID, false))
	if freed = must.Get(operator.Collect(ctx, originapi.Retention{})).Origins[origins[0].addr]; len(freed.Images) != 1 {
		r.t.Errorf("on the operator's word, gc did %+v", freed)
	}
}

func TestAForgottenOriginThatReturnsUnseenCanBeLostAgain(t *testing.T) {
	t.Parallel()
	r, left, lost, _ := beforeALoss(t)
	lost.stop()
	left.restart()
	operator := r.client(keys.Publisher, left)
	must.Get(operator.Forget(t.Context(), lost.addr, false))
	for id := range left.catalog.Hosts() {
		must.Get(operator.Forget(t.Context(), id, false))
	}
	left.stop()
	lost.start()
	r.serveAlone(lost)
	left.start()
	r.wantOperatorsWord(replaceDisk(r, left, lost, crashfs.New(2))...)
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

func TestARestoredStoreWithEveryNameIsNoRestart(t *testing.T) {
	t.Parallel()
	overwrite := func(from, to string) error { return os.WriteFile(to, must.Get(os.ReadFile(from)), 0o600) }
	for name, c := range map[string]struct {
		origins int
		copy    func(from, to string) error
		restore func(backup, store string) error
	}{
		"hard links":                  {2, os.Link, func(backup, store string) error { return errors.Join(os.RemoveAll(store), os.Rename(backup, store)) }},
		"the only origin's, in place": {1, overwrite, func(backup, store string) error { return copyTree(backup, store, overwrite) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, backup := rigOnRealDisks(t, c.origins), filepath.Join(t.TempDir(), "backup")
			lost := r.origins[c.origins-1]
			r.publish("rc", tinyImage)
			lost.restart()
			must.Pass(t, r.origins[0].catalog.CatchUp(t.Context()))
			if hosts := r.origins[0].catalog.Hosts(); len(hosts) > 0 {
				t.Fatalf("after a restart, gc would wait for %v", hosts)
			}
			for _, s := range r.origins {
				s.stop()
			}
			must.Pass(t, copyTree(lost.dir, backup, c.copy))
			lost.start()
			r.serveAlone(lost)
			must.Pass(t, c.restore(backup, lost.dir))
			for _, s := range r.origins {
				s.start()
			}
			r.wantOperatorsWord(r.origins...)
		})
	}
}

func TestAKnownHostKeepsItsImageThroughABackupThatLooksLikeARestart(t *testing.T) {
	t.Parallel()
	r, left, lost, _ := beforeALoss(t)
	disk := crashfs.New(1)
	h := r.hostOn(disk, 0)
	must.Pass(t, h.attach(t.Context(), "first"))
	h.leave()
	eventually(t, "the host is down", func() bool { return len(left.visits.up())+len(lost.visits.up()) == 0 })
	record := r.publish("last", randomImage(2, 4096))
	must.Do(left.catalog.SaveContacts())
	left.stop()
	backup := lost.backup()
	h = r.hostOn(disk, 0)
	must.Pass(t, h.attach(t.Context(), "last"))
	h.leave()
	lost.stop()
	left.start()
	replaceDisk(r, left, lost, backup)
	must.Get(r.client(keys.Publisher).Remove(t.Context(), []string{"last"}))
	r.collect(originapi.Retention{})
	r.wantData(record, true)
}

func TestAKnownHostKeepsItsImageThroughABackupOfTheOnlyOrigin(t *testing.T) {
	t.Parallel()
	r, disk := newRig(t, 1), crashfs.New(1)
	only := r.origins[0]
	r.publish("first", randomImage(1, 4096))
	h := r.hostOn(disk, 0)
	must.Pass(t, h.attach(t.Context(), "first"))
	h.leave()
	eventually(t, "the host is down", func() bool { return len(only.visits.up()) == 0 })
	record := r.publish("last", randomImage(2, 4096))
	backup := only.backup()
	h = r.hostOn(disk, 0)
	must.Pass(t, h.attach(t.Context(), "last"))
	h.leave()
	only.stop()
	only.disk = backup
	only.start()
	must.Get(r.client(keys.Publisher).Remove(t.Context(), []string{"last"}))
	r.collect(originapi.Retention{})
	r.wantData(record, true)
}

func TestAnOriginThatHasHadAPeerTakesNoChangeWithoutPeers(t *testing.T) {
	t.Parallel()
	r, left, lost, _ := beforeALoss(t)
	lost.stop()
	left.peers = nil
	left.restart()
	if _, err := r.client(keys.Publisher, left).Remove(t.Context(), []string{"rc"}); err == nil || !strings.Contains(err.Error(), "--peers") {
		t.Errorf("rm gave %v", err)
	}
}

func TestARetiredOriginLeavesThePeersWithNothingHeldBack(t *testing.T) {
	t.Parallel()
	r, left, retired, _ := beforeALoss(t)
	retired.stop()
	must.Get(r.client(keys.Publisher, left).Forget(t.Context(), retired.addr, false))
	before := left.catalog.Hosts()
	left.peers = []string{left.addr}
	left.restart()
	if hosts := left.catalog.Hosts(); len(hosts) != len(before) {
		t.Errorf("gc would wait for %v", hosts)
	}
}

func TestOriginsThatOnlyRestartOrAreAddedHoldNothingBack(t *testing.T) {
	t.Parallel()
	r, left, other, _ := beforeALoss(t)
	left.restart()
	must.Get(left.catalog.Sync(t.Context(), other.addr))
	left.stop()
	other.restart()
	added := &site{rig: r, addr: loopback.Own(), disk: crashfs.New(1), dir: "/store", peers: left.peers}
	added.start()
	t.Cleanup(added.stop)
	left.peers = append(slices.Clone(left.peers), added.addr)
	left.start()
	must.Get(left.catalog.Sync(t.Context(), other.addr))
	must.Get(left.catalog.Sync(t.Context(), added.addr))
	if hosts := left.catalog.Hosts(); len(hosts) > 0 {
		t.Errorf("gc would wait for %v", hosts)
	}
}
