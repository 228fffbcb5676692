package history

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// TestABackupRestoresTheFarm takes a backup in each scene of gc, and in two more, and restores every member from it.
// Whatever needs an image, and is not a running command, then goes on in the restored farm.
func TestABackupRestoresTheFarm(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	scene := func(name string, witnesses int, stage func(*backup), rule string) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := s
			s.hosts, s.witnesses = 1, witnesses
			b := &backup{farm: newFarm(t, s), folder: filepath.Join(t.TempDir(), "backup")}
			b.mustChange(check.Command{Verb: "publish", Name: "old", Tag: smallTag})
			b.mustChange(check.Command{Verb: "publish", Name: "new"})
			b.mustChange(check.Command{Verb: "publish", Name: "removed"})
			stage(b)
			b.takeStock()
			expectKept(t, check.Check(&b.record), rule, "attaches by tag", "refusals of removed names", "names not found", "images sought in a store", "reads")
		})
	}
	for _, c := range dependants {
		scene(c.name, 0, func(b *backup) {
			if c.idle {
				c.stage(b.farm, func() { b.changeAndTake(); b.restore() })
			} else {
				c.stage(b.farm, b.changeAndTake)
				b.restore()
			}
		}, c.rule)
	}
	scene("early upload", 0, backUpBesideEarlyUpload, "backups of a sound farm")
	scene("origin that is behind", 1, backUpDeadOrigin, "changes with a member down")
}

// backup is a farm, and a copy of its first origin's store.
type backup struct {
	*farm
	folder string
	taken  check.Span
}

// lastChanges are those that a copy is likeliest to lack.
func (b *backup) lastChanges() {
	b.mustChange(check.Command{Verb: "tag", Name: "new", Tag: smallTag})
	b.mustChange(check.Command{Verb: "rm", Name: "removed"})
}

func (b *backup) take() (exit int) {
	b.taken.Start = b.now()
	_, exit = b.command(check.Command{Verb: "backup"}, nil, "--store", b.origins[0].Data, "--out", b.folder, "--key", b.rig.Key)
	b.taken.End = b.now()
	return exit
}

func (b *backup) mustTake() {
	if !persist(b.take) {
		b.t.Fatalf("no backup succeeded: %v", b.record.Commands[len(b.record.Commands)-1])
	}
}

func (b *backup) changeAndTake() {
	b.lastChanges()
	b.mustTake()
}

// restore makes a change that is to be lost, follows docs/origins.md, and runs gc on what has come back.
func (b *backup) restore() {
	b.mustChange(check.Command{Verb: "publish", Name: "lost", Tag: smallTag})
	outage := check.Fault{Kind: "restore", Machines: slices.Concat(b.record.Origins, b.record.Witnesses), Span: check.Span{Start: b.now()}}
	for _, m := range b.members() {
		must.Pass(b.t, m.end(rig.Group.Kill, false), m.change(wipe))
	}
	b.record.Restore = &check.Restore{Backup: b.taken, At: b.now()}
	must.Pass(b.t, b.origins[0].change(func(m *machine) error {
		return errors.Join(os.RemoveAll(m.Data), os.CopyFS(m.Data, os.DirFS(b.folder)))
	}))
	for _, m := range b.members() {
		must.Pass(b.t, m.launch(check.Life{}))
	}
	closely().Until(b.t, "the loss is accepted", func() bool { return b.unrecorded("forget", "--lost-history") == nil })
	for _, m := range b.members() {
		must.Pass(b.t, m.awaitServing())
	}
	outage.End = b.now()
	b.record.Faults = append(b.record.Faults, outage)
	b.mustCollect()
}

// takeStock gets an answer for the tag and for every name that was ever bound, reads the tag's image, and searches the stores.
func (b *backup) takeStock() {
	host, words := b.hosts[0], []check.Command{{Tag: smallTag}}
	for name := range b.bound {
		words = append(words, check.Command{Name: name})
	}
	for _, c := range words {
		closely().Until(b.t, "there is an answer for "+c.Name+c.Tag, func() bool { return host.try(c) != exitRetry })
	}
	b.images = append(b.images, b.smallImage("new", 0))
	must.Pass(b.t, host.readWhole())
	b.searchStores()
}

// backUpBesideEarlyUpload copies a name without its pieces. The same publish must finish that image after the restore.
func backUpBesideEarlyUpload(b *backup) {
	first := b.newImage(0)
	b.images = append(b.images, first)
	source, remove := b.saveImage(first)
	defer remove()
	publish := slices.Concat([]string{"publish", "--name", firstRelease, "--early"}, source)
	finish := b.pauseAt(b.t.Context(), "sending", b.toOrigins("--origins", publish...)...)
	b.awaitBootable(firstRelease)
	b.changeAndTake()
	must.Pass(b.t, finish())
	b.restore()
	must.Pass(b.t, b.unrecorded(publish...), b.exportAndCompare(first))
}

// backUpDeadOrigin copies a store that has missed the last changes. The first backup that succeeds is the one that is restored.
func backUpDeadOrigin(b *backup) {
	b.release(0)
	var exit int
	b.origins[0].inflict(fault{kind: "kill", strike: holding(restart(rig.Group.Kill), func() {
		b.lastChanges()
		exit = b.take()
	})})
	if exit != 0 {
		b.mustTake()
	}
	b.restore()
}
