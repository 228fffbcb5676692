package origin

import (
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
	"a backup that catches up out of reach": func(r *rig, left, lost *site, backup vfs.FS) []*site {
		addr := lost.addr
		lost.addr = loopback.Own()
		replaceDisk(r, left, lost, backup)
		lost.stop()
		left.restart()
		lost.addr = addr
		lost.start()
		return r.origins
	},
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
			left.stop()
			h := r.host(0)
			must.Pass(t, h.attach(t.Context(), "rc"))
			h.leave()
			lost.stop()
			left.start()

			operator := r.client(keys.Publisher, lose(r, left, lost, backup)...)
			must.Get(operator.Remove(t.Context(), []string{"rc"}))
			freed := must.Get(operator.Collect(t.Context(), originapi.Retention{})).Origins[left.addr]
			if len(freed.Images) > 0 || len(freed.SparedFor) != 1 || !catalog.IsID(freed.SparedFor[0].ID) {
				t.Fatalf("gc did %+v", freed)
			}
			must.Get(operator.Forget(t.Context(), freed.SparedFor[0].ID, false))
			if freed = must.Get(operator.Collect(t.Context(), originapi.Retention{})).Origins[left.addr]; len(freed.Images) != 1 {
				t.Errorf("on the operator's word, gc did %+v", freed)
			}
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
