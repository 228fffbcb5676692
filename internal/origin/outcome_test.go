package origin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func wantUnknown(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, originapi.ErrUnknown) || !retry.Worthwhile(err) {
		t.Fatalf("got %v, want an unknown outcome", err)
	}
}

// isPending reports whether a member has an entry that names a word, and is not known to be committed.
func (o *Origin) isPending(word string) bool {
	return slices.ContainsFunc(o.farm.Pending(), func(entry []byte) bool { return bytes.Contains(entry, []byte(`"`+word+`"`)) })
}

// savesChange picks the saves of the log while such an entry is pending.
func (o *Origin) savesChange(word string) func(crashfs.Op) bool {
	return func(op crashfs.Op) bool { return writesLog(op) && o.isPending(word) }
}

// cutOff runs a command on a pair, and cuts one member's power once both have the entry that names a word, and neither has saved it.
func (r *rig) cutOff(lost *site, word string, command func() error) (ended <-chan error) {
	var saves []func()
	for _, s := range r.origins {
		saves = append(saves, s.hangOn(s.savesChange(word)))
	}
	result := make(chan error, 1)
	go func() { result <- command() }()
	eventually(r.t, "both have the entry", func() bool { return r.origins[0].isPending(word) && r.origins[1].isPending(word) })
	_ = lost.farm.Close() // it acknowledges nothing from now on
	lost.stop()
	for _, save := range saves {
		save()
	}
	return result
}

// eitherOfAPair runs a test for each role that a lost member can have.
func eitherOfAPair(t *testing.T, test func(t *testing.T, r *rig, lost *site)) {
	t.Parallel()
	for name, leads := range map[string]bool{"the leader": true, "the follower": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, 2)
				r.publishTagged("rc", numbered(1), "latest")
				leader := r.leader()
				test(t, r, r.origins[slices.IndexFunc(r.origins, func(s *site) bool { return (s == leader) == leads })])
			})
		})
	}
}

func TestACommitOutlastsAnOriginThatIsLostAtItsLastStep(t *testing.T) {
	eitherOfAPair(t, func(t *testing.T, r *rig, lost *site) {
		ended := r.cutOff(lost, "debug", func() error { return r.commit("debug", numbered(2)) })
		select {
		case err := <-ended:
			t.Fatalf("while nobody could know, the commit gave %v", err)
		case <-time.After(500 * time.Millisecond):
		}
		lost.start()
		must.Pass(t, <-ended)
		r.awaitCopies("debug")
	})
}

func TestACommitThatIsInterruptedInDoubtSaysSoAndARepeatSettlesIt(t *testing.T) {
	eitherOfAPair(t, func(t *testing.T, r *rig, lost *site) {
		ctx, interrupt := context.WithCancel(t.Context())
		ended := r.cutOff(lost, "debug", func() error { return r.commitUntil(ctx, "debug", numbered(2)) })
		interrupt()
		wantUnknown(t, <-ended)
		r.start()
		must.Pass(t, r.commit("debug", numbered(2)))
		r.wantTag("debug", "debug")
	})
}

func TestAMoveThatIsCutOffBlocksOnlyItsTagAndNamesBothImages(t *testing.T) {
	slow.Test(t)
	eitherOfAPair(t, func(t *testing.T, r *rig, lost *site) {
		r.publishTagged("next", numbered(2), "nightly")
		ctx, interrupt := context.WithCancel(t.Context())
		ended := r.cutOff(lost, "latest", func() error {
			_, err := r.client(keys.Publisher).Tag(ctx, catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "next"}}, 0)
			return err
		})
		interrupt()
		wantUnknown(t, <-ended)
		_, err := r.gives("latest")
		wantRetry(t, err)
		wantWords(t, err, `from "rc" to "next"`)
		r.wantTag("nightly", "next")
		r.wantTag("rc", "rc")
		r.start()
		must.Pass(t, r.tagLatest("next", 0))
		r.wantTag("latest", "next")
	})
}

func TestAnImageIsNotTaggedWhileItsRemovalIsInDoubt(t *testing.T) {
	slow.Test(t)
	eitherOfAPair(t, func(t *testing.T, r *rig, lost *site) {
		r.publish("old", numbered(2))
		ended := r.cutOff(lost, "old", func() error { return r.remove("old") })
		wantRetry(t, r.tagLatest("old", 1))
		r.start()
		must.Pass(t, <-ended)
		wantError(t, r.tagLatest("old", 1), originapi.ErrRemoved)
		r.wantTag("latest", "rc")
	})
}

func TestARepeatOfACommandGetsItsFirstOutcomeAndALateOneIsVoid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc1", numbered(1))
		r.publish("rc2", numbered(2))
		send := func(to *site, id string, began uint64) (outcome catalog.Outcome) {
			command := catalog.Command{ID: id, Began: began, Tag: &catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc1"}}}
			must.Pass(t, json.Unmarshal([]byte(to.rawPost(keys.Publisher, originapi.Version, originapi.PathChange, string(command.Encode()))), &outcome))
			return outcome
		}
		began := r.origins[0].catalog.Summary().Decided
		first := send(r.origins[0], "first", began)
		must.Pass(t, first.Err(), r.tagLatest("rc2", 0))
		r.stop()
		r.start()
		for _, s := range r.origins {
			if again := send(s, "first", began); !reflect.DeepEqual(again, first) {
				t.Errorf("the repeat gave %+v, and the first %+v", again, first)
			}
			wantError(t, send(s, "late", began).Err(), catalog.ErrLate)
		}
		r.wantTag("latest", "rc2")
	})
}

func TestAPublishMovesAllItsTagsInOneEntryOrNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		s := r.origins[0]
		r.publishTagged("rc1", numbered(1), "latest")
		_, _, err := uploadTagged(t.Context(), r.client(keys.Publisher), 0, "rc2", numbered(2), "latest", "rc1")
		wantWords(t, err, "cannot be a tag")
		_, err = r.gives("rc2")
		wantError(t, err, originapi.ErrNotFound)
		r.wantTag("latest", "rc1")

		must.Pass(t, s.confirm(t.Context()))
		before := s.catalog.Summary().Decided
		tagged := r.publishTagged("rc2", numbered(2), "latest", "stable")
		must.Pass(t, s.confirm(t.Context()))
		// The first entry promises the tags.
		if entries := s.catalog.Summary().Decided - before; entries != 2 || len(tagged) != 2 || tagged[0].Was != "rc1" || tagged[1].Image.Name != "rc2" {
			t.Errorf("%d entries did %+v", entries, tagged)
		}

		must.Pass(t, r.tagLatest("rc1", 0))
		if tagged := r.publishTagged("rc2", numbered(2), "latest", "stable"); !tagged[0].Stayed || tagged[1].Stayed {
			t.Errorf("after a rollback, the same publish did %+v", tagged)
		}
		r.wantTag("latest", "rc1")
		r.wantTag("stable", "rc2")
	})
}

// The name is bound before any origin has written the image's record, and the tag moves afterwards.
func TestATagIsAttachedWhileItsPublishEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publishTagged("rc1", numbered(1), "latest")
		h := r.joined(0)
		first, second := r.origins[0].hangOn(writesRecord), r.origins[1].hangOn(writesRecord)
		var publishing errgroup.Group
		publishing.Go(func() error {
			_, _, err := uploadTagged(t.Context(), r.client(keys.Publisher), 0, "rc2", numbered(2), "latest")
			return err
		})
		attach := func(word string) string {
			image, err := h.ResolveStale(t.Context(), catalog.Ref{Name: word})
			must.Pass(t, err)
			for _, s := range r.origins {
				must.Get(s.replica.Read(image.Digest))
			}
			return image.Name
		}
		eventually(t, "the name is bound", func() bool {
			_, err := r.origins[0].catalog.Image("rc2")
			return attach("latest") == "rc1" && err == nil
		})
		attach("rc2")
		first()
		second()
		eventually(t, "the tag gives the new image, and never fails", func() bool { return attach("latest") == "rc2" })
		must.Pass(t, publishing.Wait())
	})
}
