package originapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

const (
	// stepTries covers a moment in which the origins cannot reach each other.
	stepTries = 8
	// lastStepPatience bounds a try at a commit's last step, and the time in which another begins. It outlasts an origin's restart.
	lastStepPatience = time.Minute
	confirmPause     = 250 * time.Millisecond
)

// ErrMayBeShared means that a commit's last step may have been made, and too few origins have confirmed it.
var ErrMayBeShared = errors.New("others may be able to attach the image")

var errUnconfirmed = retry.Later(errors.New("not every origin has heard of the commit's last step, and the same command finishes it"))

// PlanTag says which tag the image is to get, and refuses before the long work a word that is an image's name.
func (u *Upload) PlanTag(ctx context.Context, tag string) error {
	if err := store.CheckName(tag); err != nil {
		return fmt.Errorf("--tag: %w", err)
	}
	u.tag = tag
	if image, err := u.Image(ctx, tag); err == nil && image.Name == tag { // the tag's move meets any other failure
		return catalog.NotATag(tag)
	}
	return nil
}

// MoveTag points the planned tag at the finished image. A commit's has already moved.
func (u *Upload) MoveTag(ctx context.Context, image store.Record) (catalog.Tagged, error) {
	if u.finished != nil {
		return *u.finished, nil
	}
	return u.farm.Tag(ctx, u.tagging(image), u.quorum.Min)
}

func (u *Upload) tagging(image store.Record) catalog.Tagging {
	return catalog.Tagging{Tag: u.tag, Image: refOf(image), Publish: true}
}

func refOf(image store.Record) catalog.Ref {
	return catalog.Ref{Name: image.Name, Digest: image.Digest.String()}
}

// Finish returns once each origin of the upload holds the image durably, under its name. No origin binds the
// name until all have the pieces. The origins set the time and the order, and the parent if r has none.
//
// Once a release has its name, the origins complete it whatever happens here. A commit holds a guest's writes,
// so nobody can attach it before a last step, which also moves its tag, and Finish succeeds once the origins have that step.
func (u *Upload) Finish(ctx context.Context, r store.Record) (bound store.Record, err error) {
	if err := u.complete(); err != nil {
		return bound, err
	}
	path, named := PathBind, false
	if r.Commit {
		path = PathBegin
		if err := u.callEach(ctx, PathProveImage, r); err != nil {
			return bound, err
		}
	}
	err = u.persist(ctx, func() (err error) {
		bound, err = u.bind(ctx, path, r, &named)
		return err
	})
	switch {
	case err != nil && r.Commit:
		return bound, fmt.Errorf("%w; this commit has let nobody attach %s", err, r.Name)
	case err != nil && named:
		return bound, fmt.Errorf("%w; %s has its name, and the origins complete it when they can: the same command confirms it", err, r.Name)
	case r.Commit:
		return u.finishCommit(ctx, bound)
	}
	return bound, err
}

// persist repeats a step while the origins are in passing trouble.
func (u *Upload) persist(ctx context.Context, step func() error) error {
	backoff := retry.Backoff{Pause: 20 * time.Millisecond}
	for try := 1; ; try++ {
		err := step()
		if !retry.Worthwhile(err) || try == stepTries {
			return err
		}
		if !retry.Sleep(ctx, rand.N(backoff.Next())) {
			return errors.Join(err, ctx.Err())
		}
		q := u.remaining()
		runs, silent := askEach[string](ctx, q.Client, PathRun, nil) // one may have restarted
		maps.Copy(u.quorum.Runs, runs)
		for _, origin := range q.origins {
			if runs[origin] == "" && !u.drop(origin, silent) {
				return errors.Join(err, silent)
			}
		}
	}
}

// bind goes to one origin at a time, since the origins decide one change at a time. Then all check and record the image at once.
func (u *Upload) bind(ctx context.Context, path string, r store.Record, named *bool) (store.Record, error) {
	for _, origin := range u.remaining().origins {
		r.Commit = path == PathBegin // each origin itself counts a contributor's file as one
		bound, err := change[store.Record](ctx, u.remaining(), origin, path, r)
		if err == nil {
			r, *named = bound, true
		} else if !errors.Is(err, catalog.ErrUnfit) || !u.drop(origin, err) {
			return store.Record{}, err
		}
	}
	return r, u.callEach(ctx, PathShelve, refOf(r))
}

// callEach calls the upload's origins at once, and does without one that fails if it may.
func (u *Upload) callEach(ctx context.Context, path string, request any) error {
	_, err := withEach(u.remaining().Client, func(origin string) (none struct{}, err error) {
		if _, err := call[struct{}](ctx, u.client, origin, u.leased(origin, path), request); err != nil && !u.drop(origin, err) {
			return none, err
		}
		return none, nil
	})
	return err
}

// finishCommit takes the step after which others can read the guest's writes. A step that may have been made cannot be taken back,
// so it is repeated until enough origins have it. A signal ends only the wait between two tries.
func (u *Upload) finishCommit(ctx context.Context, image store.Record) (store.Record, error) {
	if err := ctx.Err(); err != nil {
		return image, err
	}
	began, step := time.Now(), lastStep{Upload: u, image: image}
	err := step.try(context.WithoutCancel(ctx))
	if step.pending(err) {
		slog.Warn("waiting for the origins to confirm the commit's last step", "err", err)
	}
	for step.pending(err) && time.Since(began) < lastStepPatience && retry.Sleep(ctx, confirmPause) {
		err = step.try(context.WithoutCancel(ctx))
	}
	if err != nil && !step.maybeMade {
		return image, fmt.Errorf("%w; this commit has let nobody attach %s", err, image.Name)
	} else if err != nil {
		return image, retry.Later(fmt.Errorf("%w; %w: `swarmboot rm %s` withdraws it", err, ErrMayBeShared, image.Name))
	}
	return u.finished.Image, nil
}

// Finished is the reply to a commit's last step.
type Finished struct {
	catalog.Tagged
	Runs []string `json:"runs"` // of the origins that have it
}

// lastStep is what is known of a commit's.
type lastStep struct {
	*Upload
	image     store.Record
	maybeMade bool
}

// try succeeds once enough origins have the step. If an answer was lost, it also asks whether hosts can attach the image.
func (s *lastStep) try(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, lastStepPatience)
	defer cancel()
	var done Finished
	err := s.persist(limited, func() (err error) {
		done, err = order[Finished](limited, s.remaining(), PathFinish, s.tagging(s.image))
		s.maybeMade = s.maybeMade || err == nil || errors.Is(err, errUnanswered)
		return err
	})
	done.Copies = s.remaining().copiesAmong(done.Runs) // one that was dropped may have the step, and no pieces
	if err != nil && s.maybeMade {
		done.Tagged = catalog.Tagged{Tag: s.tag, Image: s.image, Origins: s.members, Copies: s.offering(ctx, s.image)}
	}
	if done.Copies < cmp.Or(s.quorum.Min, min(s.members, s.remaining().copies())) {
		return cmp.Or(err, errUnconfirmed)
	}
	s.finished = &done.Tagged
	return nil
}

// pending reports whether the step may have been made, and another try may confirm it.
func (s *lastStep) pending(err error) bool {
	return s.maybeMade && (retry.Worthwhile(err) || errors.Is(err, catalog.ErrUnfit) || errors.Is(err, catalog.ErrUnsynced))
}

// offering counts the origins from which a host would get an image, by its tag if it is to have one.
func (u *Upload) offering(ctx context.Context, image store.Record) (origins int) {
	query := Query{Name: image.Name}
	if u.tag != "" {
		query.Name = u.tag
	}
	answers, _ := askEach[Answer](ctx, u.client, PathResolve, query) // one that fails offers nothing
	for _, answer := range answers {
		if answer.Record.Name == image.Name {
			origins++
		}
	}
	return origins
}
