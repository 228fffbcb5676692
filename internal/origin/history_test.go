package origin

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// awaitReceipt waits until a host has saved the receipt of the farm's latest change.
func (r *rig) awaitReceipt(h *host) {
	must.Pass(r.t, r.origins[0].confirm(r.t.Context()))
	eventually(r.t, "the host has the receipt", func() bool { return h.identity.State().Receipt.Point == r.origins[0].catalog.Receipt().Point })
	must.Pass(r.t, h.identity.Save())
}

func TestAFarmThatHasLostAChangeRefusesTagsAndChanges(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		origins, witnesses int
		overwritten        bool // another change has got the lost one's number before the host calls
		pardoned           bool
	}{
		"a lone origin that is pardoned":    {1, 0, false, true},
		"a pair that gets newer copies":     {2, 0, false, false},
		"three that have made a new change": {2, 1, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, ctx, disk := newFarm(t, c.origins, c.witnesses), t.Context(), crashfs.New(1)
				r.publish("good", numbered(1))
				r.publishTagged("bad", numbered(2), "latest")
				older := r.backup()
				must.Pass(t, r.tagLatest("good", 0))
				h := r.hostOn(disk, 0)
				r.awaitReceipt(h)
				h.leave()
				newer := r.backup()
				r.restore(older)
				if c.overwritten {
					r.publish("other", numbered(3))
				}

				h = r.hostOn(disk, 0)
				wantWords(t, h.attach(ctx, "latest"), "--lost-history")
				if image, err := h.ResolveStale(ctx, catalog.Ref{Name: "good"}); err != nil || !image.Unsure {
					t.Errorf("a name gave %+v (%v)", image, err)
				}
				for _, s := range r.members() {
					eventually(t, "the log has the loss", func() bool { return s.catalog.CheckHistory() != nil })
				}
				h.leave()
				r.stop()
				r.start()
				_, tag := r.gives("latest")
				_, _, publish := uploadToAll(ctx, r.client(keys.Publisher), "next", numbered(4))
				_, gc := r.client(keys.Publisher).Collect(ctx, originclient.Retention{})
				for _, err := range []error{tag, publish, gc, r.remove("good"), r.tagLatest("good", 0), r.origins[0].Ready()} {
					wantRetry(t, err)
					wantWords(t, err, "--lost-history")
				}

				h = r.hostOn(disk, 0)
				if c.pardoned {
					must.Pass(t, r.client(keys.Publisher).Pardon(ctx), r.tagLatest("good", 0))
				} else {
					r.restore(newer)
				}
				r.wantTag("latest", "good")
				eventually(t, "the host attaches the tag", func() bool { return h.attach(ctx, "latest") == nil })
				r.publish("next", numbered(4))
			})
		})
	}
}

func TestOneMemberIsEnoughToKeepAChangeThroughAPowerCut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		witnesses, kept int
		empty           bool
	}{
		"a pair with one backup":     {0, 1, false},
		"a pair with an empty disk":  {0, 0, true},
		"both origins on backups":    {1, 2, false},
		"only one origin has a disk": {1, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newFarm(t, 2, c.witnesses)
				r.publish("good", numbered(1))
				r.publishTagged("bad", numbered(2), "latest")
				disks, h := r.backup(), r.joined(0)
				must.Pass(t, r.tagLatest("good", 0))
				r.awaitReceipt(h)
				kept := r.members()[c.kept]
				must.Pass(t, kept.farm.Rewrite(t.Context())) // a majority need not include it
				r.stop()
				for i, s := range r.members() {
					if s != kept && c.empty {
						s.disk = crashfs.New(2)
					} else if s != kept {
						s.disk = disks[i]
					}
					s.start()
					if image, err := h.ResolveStale(t.Context(), catalog.Ref{Name: "latest"}); err == nil && image.Name != "good" {
						t.Fatalf("with %d members started, the tag gave %s", i+1, image.Name)
					}
				}
				if c.empty && c.witnesses > 0 { // N2802: the farm cannot know that the member which is left was up to date.
					eventually(t, "every member refuses", func() bool {
						return !slices.ContainsFunc(r.members(), func(s *site) bool { return !s.votes() || s.checkRestored() == nil })
					})
					_, err := r.gives("latest")
					if wantRetry(t, err); !strings.Contains(err.Error(), "empty or damaged stores") || strings.Contains(err.Error(), "backup") {
						t.Errorf("the refusal is %q", err)
					}
					if r.client(keys.Publisher).Pardon(t.Context()) == nil {
						t.Error("a key that may have been revoked has accepted the loss")
					}
					operator := must.Get(originclient.NewClient(addresses(r.origins), r.ring, keys.Publisher))
					defer operator.Close()
					must.Pass(t, operator.Pardon(t.Context()))
				}
				r.settle()
				r.wantTag("latest", "good")
				r.publish("next", numbered(3))
			})
		})
	}
}

func TestAFalseReceiptStopsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.publishTagged("rc", tinyImage, "latest")
		h := r.joined(0)
		r.awaitReceipt(h)
		receipt := h.identity.State().Receipt
		receipt.Number++
		for _, signature := range []string{"", receipt.Signature, must.Get(r.ring.Issue(keys.Node)).Sign(keys.Node, receipt.Claim())} {
			receipt.Signature = signature
			must.Pass(t, h.identity.Keep(receipt), h.attach(t.Context(), "latest"))
		}
		r.publish("next", numbered(1))
	})
}

func TestAnOriginWithNoMajorityGivesOnlyNamesThatMayBeStale(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx := newFarm(t, 2, 1), t.Context()
		r.publishTagged("rc", tinyImage, "latest")
		r.awaitLatest("rc")
		r.stop()
		alone := r.origins[0]
		alone.start()
		h := r.joined(0)
		image, err := h.ResolveStale(ctx, catalog.Ref{Name: "rc"})
		if must.Pass(t, err); !image.Unsure {
			t.Error("the name is given as confirmed")
		}
		must.Get(alone.replica.Read(image.Digest))
		for _, word := range []string{"latest", "unheard-of"} {
			_, err := r.client(keys.Node, alone).ResolveStale(ctx, catalog.Ref{Name: word})
			wantRetry(t, err)
		}
		_, err = r.client(keys.Node, alone).Resolve(ctx, catalog.Ref{Name: "rc"})
		wantRetry(t, err)
		if all, _ := r.client(keys.Publisher).List(ctx); len(all.Images) != 1 || all.Doubt == "" {
			t.Errorf("it lists %+v, with the doubt %q", all.Images, all.Doubt)
		}
	})
}

// N2803: one origin refuses, and the caller's time ends while the other hangs.
func TestALookupThatRunsOutOfTimeStillGivesAnOriginsReason(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newFarm(t, 2, 0)
		r.publishTagged("rc", tinyImage, "latest")
		r.origins[1].gate.pause()
		r.origins[0].stop()
		r.origins[0].start()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := r.client(keys.Node).Resolve(ctx, catalog.Ref{Name: "latest"})
		if wantRetry(t, err); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "cannot confirm") {
			t.Errorf("the lookup says: %v", err)
		}
	})
}

func TestAnOriginThatCannotConfirmALookupPassesItOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newFarm(t, 2, 1)
		deaf := r.origins[0]
		r.publish("good", numbered(1))
		r.publishTagged("bad", numbered(2), "latest")
		deaf.stop()
		must.Pass(t, r.tagLatest("good", 1))
		deaf.gate.pause() // it can call the others, but never finds its own address
		deaf.start()
		eventually(t, "another member confirms the tag", func() bool {
			answer, err := deaf.lookUpWord(t.Context(), originapi.Confirmation{Name: "latest"}, true)
			if err == nil && (answer.Record.Name != "good" || answer.Unconfirmed) {
				t.Fatalf("it gave %+v", answer)
			}
			return err == nil
		})
		if deaf.farm.Status().Awake {
			t.Error("it has woken, so the test shows nothing")
		}
	})
}

func TestANameBootsAfterAPowerCutThatFollowedItsPublishAtOnce(t *testing.T) {
	t.Parallel()
	for name, witnesses := range map[string]int{"the disk lacks that the entry is committed": 0, "the disk lacks the entry": 1} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newFarm(t, 2, witnesses)
				s, o := r.origins[0], r.origins[0].Origin
				s.hangOn(func(op crashfs.Op) bool {
					_, unbound := o.catalog.Image("rc")
					return writesLog(op) && (unbound == nil || witnesses > 0 && o.isPending("rc"))
				})
				record := r.publish("rc", tinyImage)
				r.awaitCopies("rc")
				r.stop()
				s.start()
				if image, err := r.joined(0).ResolveStale(t.Context(), catalog.Ref{Name: "rc"}); err != nil || image.Record != record || !image.Unsure {
					t.Errorf("got %+v (%v)", image, err)
				}
			})
		})
	}
}
