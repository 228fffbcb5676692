package origin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestAWitnessTakesNoHostsOrImages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx := newFarm(t, 2, 1), t.Context()
		witness := r.witnesses[0]
		r.publishTagged("rc", randomImage(1, 1<<20), "latest")
		_, _, publish := uploadToAll(ctx, r.client(keys.Publisher, r.members()...), "next", tinyImage)
		_, resolve := r.client(keys.Node, witness).ResolveStale(ctx, catalog.Ref{Name: "rc"})
		for _, err := range []error{publish, resolve} {
			wantError(t, err, originapi.ErrRefused)
			wantWords(t, err, "witness")
		}
		for path, role := range map[string]keys.Role{originapi.PathCheckIn: keys.Node, originapi.PathUpload: keys.Publisher, originapi.PathChange: keys.Publisher} {
			if reply := witness.rawPost(role, originapi.Version, path, "{}"); !strings.Contains(reply, "it is a witness") {
				t.Errorf("%s gave %s", path, reply)
			}
		}
		must.Pass(t, r.host(0, r.members()...).attach(ctx, "latest"), witness.Ready()) // a host that lists it by mistake still boots
		r.awaitCheck()
		if len(witness.Hosts())+len(witness.Images()) > 0 || witness.store.Size() > 0 {
			t.Errorf("the witness has %v, %v and %d bytes", witness.Hosts(), witness.Images(), witness.store.Size())
		}
	})
}

func TestAWitnessDoesNotStartOnAnOriginsStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := planFarm(t, 1, 0)
		s := r.origins[0]
		s.seed("rc", tinyImage)
		_, err := Start(Config{Store: s.dir, FS: s.disk, Listener: must.Get(network.Listen("tcp", s.addr)), Keys: r.ring, Witness: true, Log: quiet})
		wantWords(t, err, "holds images")
		r.start()
		r.wantTag("rc", "rc")
	})
}

func TestAnOriginTellsOfAWitnessThatIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newFarm(t, 2, 1)
		s, witness := r.origins[0], r.witnesses[0]
		witness.stop()
		eventually(t, "the problem shows", func() bool { return strings.Contains(fmt.Sprint(s.Health().Problems), "witness "+witness.addr) })
		r.start()
		eventually(t, "the problem goes", func() bool { return len(s.Health().Problems) == 0 && len(s.Others()) == 1 })
	})
}

func writesPack(op crashfs.Op) bool {
	return op.Kind == crashfs.Write && strings.Contains(op.Path, ".pack")
}

func TestAFarmWithAWitnessDoesWithoutAnyOneMember(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for fault, harm := range map[string]func(*site) (mend func()){
		"dead":                    func(s *site) func() { s.stop(); return s.start },
		"hung":                    func(s *site) func() { return s.hangOn(crashfs.Op.Changes) },
		"hung, for reads too":     func(s *site) func() { return s.hangOn(func(crashfs.Op) bool { return true }) },
		"read-only":               func(s *site) func() { return s.failWith(syscall.EROFS, crashfs.Op.Changes) },
		"full":                    (*site).fill,
		"unable to write records": func(s *site) func() { return s.failOn(writesRecord) },
		"unable to write packs":   func(s *site) func() { return s.failOn(writesPack) },
	} {
		for role, leads := range map[string]bool{"the leader": true, "another origin": false} {
			t.Run(role+" is "+fault, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					r, ctx := newFarm(t, 2, 1), t.Context()
					r.publish("good", numbered(1))
					r.publishTagged("bad", numbered(2), "latest")
					h, sick := r.joined(0), r.leader()
					if !leads {
						sick = r.origins[slices.IndexFunc(r.origins, func(s *site) bool { return s != sick })]
					}
					mend := harm(sick)
					must.Pass(t, h.attach(ctx, "latest"), r.tagLatest("good", 1))
					r.wantTag("latest", "good")
					_, _, err := uploadTagged(ctx, r.client(keys.Publisher), 1, "next", randomImage(3, 4<<20), "latest")
					must.Pass(t, err)
					r.wantTag("latest", "next")
					mend()
					r.settle()
					r.awaitLatest("next")
					r.awaitCopies("next")
				})
			})
		}
	}
}

// fill leaves a disk no room but the store's reserve.
func (s *site) fill() (mend func()) {
	disk := s.disk.(*crashfs.FS)
	disk.SetCapacity(disk.Used())
	return func() { disk.SetCapacity(0) }
}

func TestAFullFarmCanStillBeFreed(t *testing.T) {
	t.Parallel()
	for _, origins := range []int{1, 2} {
		t.Run(fmt.Sprint(origins, " origins"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, origins)
				r.publishTagged("old", randomImage(1, 4<<20), "latest")
				old := must.Get(r.origins[0].store.Image("old"))
				for _, s := range r.origins {
					s.fill()
				}
				h := r.joined(0)
				must.Pass(t, h.attach(t.Context(), "latest"))
				h.detachAll()
				must.Pass(t, r.tagLatest("", 0), r.remove("old"))
				r.wantFreed(old)
				r.publish("new", randomImage(2, 1<<20))
			})
		})
	}
}

func TestCommandsDoNotCountAnOriginWhoseDiskHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newFarm(t, 2, 1)
		r.publish("good", tinyImage)
		hung := r.origins[0]
		hung.hangOn(crashfs.Op.Changes)
		eventually(t, "the hang is noticed", func() bool { return hung.condition.disk.Hung() != nil })
		if done, err := r.client(keys.Publisher).Tag(t.Context(), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "good"}}, 1); err != nil || done.Copies != 1 {
			t.Errorf("the move gave %+v (%v)", done, err)
		}
	})
}

func TestOriginsThatRestartOnDisksThatTakeNoWriteStillGiveTags(t *testing.T) {
	t.Parallel()
	for _, origins := range []int{1, 2} {
		t.Run(fmt.Sprint(origins, " origins"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, origins)
				r.publishTagged("rc", tinyImage, "latest")
				r.backup() // every disk now has the whole log
				r.stop()
				for _, s := range r.origins {
					s.failWith(syscall.EROFS, func(op crashfs.Op) bool {
						return op.Changes() && op.Kind != crashfs.Mkdir && op.Kind != crashfs.SyncDir
					})
					s.start()
				}
				h := r.joined(0)
				eventually(t, "the host attaches the tag", func() bool { return h.attach(t.Context(), "latest") == nil })
			})
		})
	}
}

func TestAFarmThatHasLostTwoOfThreeGoesOnOnceBothAreForgotten(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, restarted := range map[string]bool{"with the last running": false, "after the last has restarted": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newFarm(t, 2, 1)
				r.publishTagged("rc1", numbered(1), "latest")
				must.Pass(t, r.origins[0].farm.Rewrite(t.Context())) // a majority need not include it
				lost := r.members()[1:]
				r.origins, r.witnesses = r.origins[:1], nil
				for _, s := range lost {
					s.stop()
				}
				if restarted {
					r.origins[0].restart()
				}
				for _, s := range lost {
					if was, err := r.client(keys.Publisher).Forget(t.Context(), s.addr, true); err != nil || !was.Origin {
						t.Fatal(was, err)
					}
				}
				must.Pass(t, r.client(keys.Publisher).Pardon(t.Context()))
				r.publishTagged("rc2", numbered(2), "latest")
				r.emptyTrash()
				r.wantTag("latest", "rc2")
				if members := r.origins[0].catalog.Summary().Members; len(members) != 1 {
					t.Errorf("the members are %v", members)
				}
			})
		})
	}
}

func TestAPairTakesNoChangeWhileOneDiskFailsAndStillGivesTags(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for fault, harm := range map[string]func(*site) (mend func()){
		"hung":      func(s *site) func() { return s.hangOn(crashfs.Op.Changes) },
		"read-only": func(s *site) func() { return s.failWith(syscall.EROFS, crashfs.Op.Changes) },
	} {
		t.Run(fault, func(t *testing.T) {
			eitherOfAPair(t, func(t *testing.T, r *rig, sick *site) {
				r.publish("next", numbered(2))
				mend := harm(sick)
				err := r.tagLatest("next", 1)
				wantRetry(t, err)
				must.Pass(t, r.joined(0).attach(t.Context(), "latest"))
				mend()
				r.settle()
				r.publish("later", numbered(3))
				if fault != "hung" || !errors.Is(err, originapi.ErrUnknown) { // an origin that is stuck in a write can give no verdict
					r.wantTag("latest", "rc")
				}
			})
		})
	}
}
