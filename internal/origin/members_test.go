package origin

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestALogIsFoundedOnlyOnceEveryPeerHasAnswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := planFarm(t, 2, 1)
		r.origins[0].start()
		r.origins[1].start()
		_, _, err := uploadToAll(t.Context(), r.client(keys.Publisher), "rc", tinyImage)
		wantRetry(t, err)
		wantWords(t, err, "waiting for "+r.witnesses[0].addr)
		r.start()
		r.publish("rc", tinyImage)
		for _, s := range r.members() {
			eventually(t, "every member is of one farm", func() bool { return s.catalog.Farm() != "" && s.catalog.Farm() == r.origins[0].catalog.Farm() })
		}
	})
}

func TestALoneOriginGainsAPeerAndAWitness(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, restarted := range map[string]bool{"once it lists them": true, "while it runs": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, 1)
				first := r.origins[0]
				r.publishAndRemove("old")
				r.publishTagged("rc1", numbered(1), "latest")
				farm, h := first.catalog.Farm(), r.joined(0)
				second, _ := r.add(false), r.add(true)
				r.listPeers()
				if restarted {
					first.stop()
				}
				r.start()
				must.Pass(t, h.attach(t.Context(), "latest"))
				r.awaitCopies("rc1")
				if summary := second.catalog.Summary(); summary.Farm != farm || len(summary.Members) != 3 || summary.Origins != 2 {
					t.Errorf("farm %s has become %+v", farm, summary)
				}
				first.stop()
				_, _, err := uploadTagged(t.Context(), r.client(keys.Publisher), 1, "rc2", numbered(2), "latest")
				must.Pass(t, err)
				r.wantTag("latest", "rc2")
				_, err = r.gives("old")
				wantError(t, err, originapi.ErrRemoved)
			})
		})
	}
}

func TestAPairShrinksToOneAndGrowsAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, restarted := range map[string]bool{"with the other running": false, "after the other has restarted": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, ctx := newRig(t, 2), t.Context()
				left, lost := r.origins[0], r.origins[1]
				r.publishTagged("rc1", numbered(1), "latest")
				h, operator := r.joined(0), r.client(keys.Publisher, left)
				_, err := operator.Forget(ctx, lost.addr, true)
				wantWords(t, err, "is running")

				lost.stop()
				if restarted {
					left.restart()
				}
				eventually(t, "attach works", func() bool { return h.attach(ctx, "rc1") == nil })
				_, _, err = uploadTo(ctx, operator, 1, "rc2", numbered(2))
				wantRetry(t, err)
				wantWords(t, err, "swarmboot witness")
				_, err = operator.Forget(ctx, lost.addr, false)
				wantRetry(t, err)
				wantWords(t, err, "--force")
				if was, err := operator.Forget(ctx, lost.addr, true); err != nil || !was.Origin || was.HistoryLost != restarted {
					t.Fatal(was, err)
				} else if restarted { // its disk may be old
					must.Pass(t, operator.Pardon(ctx))
				}
				_, _, err = uploadTagged(ctx, operator, 0, "rc2", numbered(2), "latest")
				must.Pass(t, err, h.attach(ctx, "latest"))

				left.peers = nil
				left.restart()
				must.Get(r.client(keys.Publisher, left).Collect(ctx, originclient.Retention{}))
				eventually(t, "the host, which still lists the lost origin, attaches the tag", func() bool { return h.attach(ctx, "latest") == nil })

				r.start()
				eventually(t, "a forgotten origin that returns catches up", func() bool { return lost.has("rc2") })
				if summary := left.catalog.Summary(); summary.Origins != 2 {
					t.Errorf("the farm is %+v", summary)
				}
				r.wantTag("latest", "rc2")
			})
		})
	}
}

// The operator's word was untrue: the member that goes on alone is on a backup, and gives a name away again.
func TestAReturningMemberKeepsToTheNewEpochAndLosesNoImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r, ctx := newRig(t, 2), t.Context()
		left, away := r.origins[0], r.origins[1]
		r.publishTagged("rc1", numbered(1), "latest")
		backup := left.backup()
		r.publishTagged("twice", numbered(2), "latest")
		earlier := must.Get(away.store.Image("twice"))
		r.publish("once", numbered(3))
		r.stop()
		left.startOn(backup)
		operator := r.client(keys.Publisher, left)
		must.Get(operator.Forget(ctx, away.addr, true))
		wantWords(t, left.catalog.CheckHistory(), "--lost-history")
		must.Pass(t, operator.Pardon(ctx))
		later, _, err := uploadToAll(ctx, operator, "twice", numbered(4))
		must.Pass(t, err)

		r.start()
		r.awaitCopies("once", "twice", catalog.Aside(earlier).Name)
		for _, s := range r.origins {
			if image, err := r.client(keys.Node, s).ResolveStale(ctx, catalog.Ref{Name: "twice"}); err != nil || image.Digest != later.Digest || !s.hasData(earlier) {
				t.Errorf("origin %s gives %+v (%v)", s.addr, image, err)
			}
		}
	})
}

func TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r, ctx := newRig(t, 2), t.Context()
		a, b := r.origins[0], r.origins[1]
		r.publishTagged("rc1", numbered(1), "latest")
		b.stop()
		must.Get(r.client(keys.Publisher, a).Forget(ctx, b.addr, true))
		backup := a.backup()
		r.start()
		r.publishTagged("rc2", numbered(2), "latest")
		r.stop()
		a.startOn(backup)
		wantRetry(t, r.joined(0).attach(ctx, "latest"))
		_, _, err := uploadTo(ctx, r.client(keys.Publisher), 1, "rc2", numbered(3))
		wantRetry(t, err)
		b.start()
		eventually(t, "the peer mends it", func() bool { image, _ := r.gives("latest"); return image == "rc2" })

		r.settle()
		for _, restarted := range []bool{false, true} { // the operator's word lasts for one run
			b.stop()
			operator := r.client(keys.Publisher, a)
			if lost := must.Get(operator.Forget(ctx, b.addr, true)).HistoryLost; lost != restarted {
				t.Fatalf("history counts as lost: %v; the survivor has restarted: %v", lost, restarted)
			} else if lost { // its disk may be that backup again
				must.Pass(t, operator.Pardon(ctx))
			}
			must.Pass(t, a.Ready())
			a.restart()
		}
		a.peers = nil
		a.restart()
		eventually(t, "it is ready once its peers lack the other", func() bool { return a.Ready() == nil })
	})
}

func TestOriginsThatRestartInTurnRememberThatAThirdIsForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 3)
		r.origins[2].stop()
		must.Get(r.client(keys.Publisher, r.origins[:2]...).Forget(t.Context(), r.origins[2].addr, false))
		for _, s := range r.origins[:2] {
			s.restart()
			eventually(t, "it is ready", func() bool { return s.Ready() == nil })
		}
	})
}

func TestAnOriginThatAnswersWithAnotherKeyIsNotForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		other := r.origins[1]
		other.stop()
		running := must.Get(Start(Config{Store: "/store", FS: crashfs.New(1), Listener: must.Get(network.Listen("tcp", other.addr)),
			Keys: must.Get(keys.Generate()), Log: quiet}))
		defer running.Close()
		eventually(t, "it sees the key", func() bool {
			_, err := r.origins[0].Origin.peers.control(other.addr).Identify(t.Context())
			return err != nil && !retry.Worthwhile(err)
		})
		_, err := r.client(keys.Publisher, r.origins[0]).Forget(t.Context(), other.addr, true)
		wantWords(t, err, "may be running")
	})
}

func TestTagsAreAttachedWhileAnOriginIsAdded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx := newRig(t, 2), t.Context()
		r.publish("rc", tinyImage)
		must.Get(r.client(keys.Publisher).Tag(ctx, catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
		h := r.joined(0)
		added := r.add(false)
		r.listPeers()
		added.start()
		for _, s := range r.origins[:2] {
			s.restart()
			eventually(t, "the restarted origin is ready", func() bool { return s.Ready() == nil })
			must.Pass(t, h.attach(ctx, "latest"))
		}
		r.settle()
		r.publish("next", randomImage(1, 4096))
		eventually(t, "the new origin has every image", func() bool { return added.has("rc") && added.has("next") })
	})
}

func TestAHostThatNamesARetiredOriginInPlaceOfAMemberFailsTheCheck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		r.joined(0, r.origins[0], &site{addr: "127.0.0.1:1"})
		all := must.Get(r.client(keys.Publisher).Survey(t.Context(), originapi.ListQuery{CatchUp: true}))
		if err := all.Replaceable(); err == nil || !strings.Contains(err.Error(), "would not call every origin") {
			t.Errorf("the check gave %v", err)
		}
	})
}

func TestTheLastOfThreeMakesChangesOnceOneIsForgottenByForce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r, ctx := newFarm(t, 2, 1), t.Context()
		r.publishTagged("rc1", numbered(1), "latest")
		must.Pass(t, r.origins[0].farm.Rewrite(ctx)) // The other two are a majority, so the move may have yet to reach this disk.
		r.stop()
		r.origins[0].start()
		operator := r.client(keys.Publisher, r.origins[0])
		must.Get(operator.Forget(ctx, r.origins[1].addr, true))
		must.Pass(t, operator.Pardon(ctx))
		r.wantTag("latest", "rc1")
		_, _, err := uploadTagged(ctx, operator, 0, "rc2", numbered(2), "latest")
		must.Pass(t, err)
		r.start()
		r.wantTag("latest", "rc2")
	})
}

// outvotedSurvivor returns a farm in which the first origin has been forced to go on alone, and has missed the rollback of "latest" to good.
func outvotedSurvivor(t *testing.T) (r *rig, last, other *site) {
	r, ctx := newFarm(t, 2, 1), t.Context()
	last, other = r.origins[0], r.origins[1]
	r.publish("good", numbered(1))
	r.publishTagged("bad", numbered(2), "latest")
	must.Pass(t, last.farm.Rewrite(ctx))
	lagging := last.backup()
	must.Pass(t, r.tagLatest("good", 0), other.farm.Rewrite(ctx))
	r.stop()
	last.startOn(lagging)
	if was := must.Get(r.client(keys.Publisher, last).Forget(ctx, other.addr, true)); !was.HistoryLost {
		t.Fatalf("forget gives %+v", was)
	}
	return r, last, other
}

func TestAChangeThatOnlyForgottenMembersHadReturnsWithThem(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r, last, _ := outvotedSurvivor(t)
		last.stop()
		last.peers = nil
		last.start()
		eventually(t, "it refuses the tag after a restart too", func() bool {
			_, err := last.lookUpConfirmed(t.Context(), originapi.Confirmation{Name: "latest"}, electionTimeout)
			return errors.Is(err, catalog.ErrHistoryLost)
		})
		last.stop()
		r.listPeers()
		r.start()
		r.wantTag("latest", "good")
	})
}

func TestAChangeThatOnlyForgottenMembersHadIsKeptAsideOnceItsLossIsAccepted(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r, last, other := outvotedSurvivor(t)
		must.Pass(t, r.client(keys.Publisher, last).Pardon(t.Context()))
		last.order(catalog.Command{Tag: &catalog.Tagging{Tag: "beta", Image: catalog.Ref{Name: "bad"}}})
		r.start()
		eventually(t, "the other origin has set its log aside", func() bool {
			folders, _ := other.disk.ReadDir("/store/lost-logs")
			for _, folder := range folders {
				kept := catalog.New(time.Now)
				if _, _, err := raftlog.Load(other.disk, "/store/lost-logs/"+folder.Name(), kept); err == nil {
					return kept.Beyond(last.catalog) == "tag good latest"
				}
			}
			return false
		})
		r.wantTag("beta", "bad")
	})
}

// copiesOfALoneStore returns a farm that is off, in which two origins have each run alone on a copy of one store.
// The second has been started more often, and then only the first has rolled the tag "latest" back to rc1.
func copiesOfALoneStore(t *testing.T, alsoOnTheCopy ...string) *rig {
	r := newRig(t, 1)
	r.publishTagged("rc1", numbered(1), "latest")
	r.publishTagged("rc2", numbered(2), "latest")
	original, twin := r.origins[0], r.add(false)
	twin.disk = original.backup()
	original.order(catalog.Command{Tag: &catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc1"}}})
	original.stop()
	for range 4 {
		twin.restart()
		r.settle()
	}
	for _, tag := range alsoOnTheCopy {
		twin.order(catalog.Command{Tag: &catalog.Tagging{Tag: tag, Image: catalog.Ref{Name: "rc2"}}})
	}
	twin.stop()
	r.listPeers()
	return r
}

func TestACopyOfALoneStoreThatHasOnlyBeenStartedUndoesNoChange(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r := copiesOfALoneStore(t)
		r.start()
		r.wantTag("latest", "rc1")
	})
}

func TestCopiesOfALoneStoreThatHaveBothChangedKeepTheirLogsAndGiveNoTag(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r := copiesOfALoneStore(t, "beta", "nightly")
		for _, s := range r.origins {
			s.start()
		}
		for _, s := range r.origins {
			eventually(t, "it says why", func() bool { return strings.Contains(fmt.Sprint(s.farm.Status().Problem), "changed apart") })
		}
		_, err := r.gives("latest")
		wantRetry(t, err)
		r.stop()
		for i, tag := range []string{"latest", "beta"} {
			s := r.origins[i]
			s.peers = nil
			s.start()
			if image, _ := s.catalog.LookUp(tag); image.Name != []string{"rc1", "rc2"}[i] {
				t.Errorf("%s is now %q", tag, image.Name)
			}
		}
	})
}
