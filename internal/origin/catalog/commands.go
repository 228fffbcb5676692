package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

// Bind gives a name its meaning, and returns the record that stands: an earlier one, if this is a repeat.
func (r *Replica) Bind(ctx context.Context, q Quorum, record store.Record) (store.Record, error) {
	return r.bind(ctx, q, record, Name{})
}

// Contribute is Bind for a contributor's file, which counts as a commit but holds no guest's private writes.
func (r *Replica) Contribute(ctx context.Context, q Quorum, record store.Record) (store.Record, error) {
	return r.bind(ctx, q, record, Name{Shareable: true})
}

// Begin is Bind for a commit, which no host may attach before Finish or a publish's Tag.
func (r *Replica) Begin(ctx context.Context, q Quorum, record store.Record) (store.Record, error) {
	return r.bind(ctx, q, record, Name{Unfinished: true})
}

func (r *Replica) bind(ctx context.Context, q Quorum, record store.Record, marks Name) (store.Record, error) {
	if err := store.CheckName(record.Name); err != nil {
		return record, err
	}
	_, err := r.decide(ctx, q, func(m meeting) (_ Facts, err error) {
		if _, known := r.names.rows[record.Name]; !known {
			err = cmp.Or(r.checkTagsKnown(m), r.checkUnrecorded(record.Name))
		}
		record.Unranked = len(m.silent) > 0
		if marks.Unfinished {
			err = cmp.Or(err, m.current("commit disks"), r.checkSilent(m, "commit disks"))
			if err == nil && r.names.rows[record.Name].doubtful() { // it can never be marked, so its first record would show it
				err = FailedCommit(record.Name)
			}
		}
		if err == nil {
			record, err = r.admit(record)
		}
		record.Unfinished = marks.Unfinished
		name := proposal(record)
		name.Shareable = marks.Shareable
		return Facts{Names: map[string]Name{record.Name: name}}, err
	})
	if err != nil {
		return record, err
	}
	return r.Image(record.Name) // telling the others may have shown a dispute
}

// admit numbers a record, or returns the one that it repeats, or says why its name is not free. The caller holds mu.
func (r *Replica) admit(record store.Record) (store.Record, error) {
	if len(r.tags.rows[record.Name]) > 0 {
		return record, tagTaken(record.Name)
	}
	switch old, err := r.image(record.Name); {
	case errors.Is(err, store.ErrNotFound):
		record.Seq = r.newest() + 1
		return record, r.checkRoom(0)
	case err != nil:
		return record, err
	case old.Digest != record.Digest:
		return record, store.Taken(old)
	default:
		return old, r.checkNotice(old.Name)
	}
}

// Finish lets hosts attach a commit. It returns what Tag would, with no tag.
func (r *Replica) Finish(ctx context.Context, q Quorum, ref Ref) (done Tagged, err error) {
	done.Told, err = r.decide(ctx, q, func(meeting) (_ Facts, err error) {
		done.Origins = r.origins()
		done.Image, err = r.image(ref.Name)
		return Facts{Names: map[string]Name{ref.Name: bound(done.Image)}}, cmp.Or(err, ref.Check(done.Image), r.checkNotice(ref.Name))
	})
	done.Copies = len(done.Told)
	return done, err
}

// Unfinished reports whether an image is a commit that has yet to succeed.
func (r *Replica) Unfinished(record store.Record) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.names.rows[record.Name].Unfinished
}

// FailedCommit is the error for a name that Unheld calls doubtful.
func FailedCommit(name string) error {
	return fmt.Errorf("the commit %s seems to have failed, since no store is known to have had its record: remove it, and commit under another name", name)
}

func errUnfinished(name string) error {
	return fmt.Errorf("image %s: %w, since its commit has not succeeded", name, store.ErrNotFound)
}

const (
	// maxEntries bounds the names, removed or not, and the tags' moves. A name is never reused, so none can be dropped, and a
	// restarted origin is sent them all in one message.
	maxEntries = 250_000
	// spareMoves are beyond that, so that a full farm can still roll back and delete its tags.
	spareMoves = 10_000
)

// checkRoom fails if the catalogue has no room for another entry, which may be one of some spare ones. The caller holds mu.
func (r *Replica) checkRoom(spare int) error {
	entries := len(r.names.rows)
	for _, moves := range r.tags.rows {
		entries += len(moves)
	}
	if entries >= maxEntries+spare {
		return fmt.Errorf("the farm has reached its limit of %d names and tag moves, removed names included: publish to new, empty origins", maxEntries)
	}
	return nil
}

// checkRoomToMove fails if a move of a tag would take the catalogue past its bound. The caller holds mu.
func (r *Replica) checkRoomToMove(moves Tag) error {
	switch {
	case len(moves) == 0:
		return r.checkRoom(0)
	case len(moves) < keptMoves:
		return r.checkRoom(spareMoves)
	default:
		return nil // the oldest move makes way
	}
}

func tagTaken(name string) error { return fmt.Errorf("%s is a tag, and so %w", name, store.ErrTaken) }

// NotATag is the error for using an image's name as a tag.
func NotATag(word string) error {
	return fmt.Errorf("%s is, or was, an image's name, and cannot be a tag", word)
}

// Tagging points a tag at an image or at another tag's image. With no image, it deletes the tag.
type Tagging struct {
	Tag   string    `json:"tag"`
	Image Ref       `json:"image,omitzero"`
	At    time.Time `json:"-"`
	// Publish marks the end of a publish, perhaps a repeated one. It finishes a commit, and leaves alone a tag that has moved since the image was bound.
	Publish bool `json:"publish,omitempty"`
	// Replacing, unless nil, has the IDs of the moves that must still stand. An order that the network has held up
	// until after its command's end then undoes no later one.
	Replacing []string `json:"replacing,omitzero"`
}

// Tagged is what a Tagging did.
type Tagged struct {
	Tag     string       `json:"tag"`
	Image   store.Record `json:"image,omitzero"`
	Was     string       `json:"was,omitempty"`
	Stayed  bool         `json:"stayed,omitempty"` // at Was: see Tagging.Publish
	Copies  int          `json:"copies"`
	Origins int          `json:"origins"`
	Told    []string     `json:"-"` // the runs that Copies counts
	// Standing, unless nil, says that nothing was done, since Tagging.Replacing must be this.
	Standing []string `json:"standing,omitzero"`
}

var errOvertaken = errors.New("other moves stand")

// Tag moves a tag. A commit that gets a tag is a release from then on.
func (r *Replica) Tag(ctx context.Context, q Quorum, t Tagging) (done Tagged, err error) {
	if err := store.CheckName(t.Tag); err != nil {
		return done, err
	}
	done.Told, err = r.decide(ctx, q, func(meeting) (_ Facts, err error) {
		moves := r.tags.rows[t.Tag]
		if _, isName := r.names.rows[t.Tag]; isName && t.Image.Name != "" {
			return Facts{}, NotATag(t.Tag)
		}
		if err := r.checkRoomToMove(moves); err != nil {
			return Facts{}, err
		}
		if t.Image.Name != "" {
			done.Image, err = r.target(t)
		} else if len(moves) == 0 {
			err = fmt.Errorf("tag %s: %w", t.Tag, store.ErrNotFound)
		}
		if standing := moves.standingIDs(); err == nil && t.Replacing != nil && !slices.Equal(t.Replacing, standing) {
			done.Standing = standing
			return Facts{}, errOvertaken
		}
		done.Tag, done.Was, done.Origins = t.Tag, moves.Image(), r.origins()
		move, image, facts := Move{Image: done.Image.Name, At: t.At}, bound(done.Image), Facts{Names: map[string]Name{}}
		if move.Image != "" {
			facts.Names[move.Image] = image // finished, if it was not
		}
		if !t.Publish {
			move.Newest = r.newest()
		} else if r.movedSince(moves, done.Image) {
			done.Stayed = done.Was != done.Image.Name
			return facts, err
		}
		// Even a move to where the tag is counts, since a silent origin may have moved it elsewhere.
		facts.Tags = map[string]Tag{t.Tag: moves.moved(r.Run, move)}
		if done.Image.Commit {
			done.Image.Commit, image.Promoted = false, true
			facts.Names[move.Image] = image
		}
		return facts, err
	})
	done.Copies = len(done.Told)
	if errors.Is(err, errOvertaken) {
		return done, nil
	}
	return done, err
}

// target returns the image that a tag is to get, if hosts could attach it. The caller holds mu.
func (r *Replica) target(t Tagging) (store.Record, error) {
	image, _, err := r.lookUp(t.Image.Name)
	switch err := cmp.Or(err, t.Image.Check(image), r.checkNotice(image.Name)); {
	case err != nil:
		return image, err
	case r.names.rows[image.Name].Unfinished && !t.Publish:
		return image, errUnfinished(image.Name)
	case r.held[image.Name].Digest != image.Digest || r.Whole != nil && !r.Whole(image.Digest):
		return image, fmt.Errorf("image %s is %w: wait for its copy, or repeat its publish", image.Name, store.ErrIncomplete)
	}
	return image, nil
}

// promotions makes releases of the commits that some tags have had. Older origins record only the tag. The caller holds mu.
func (r *Replica) promotions(tags map[string]Tag) Facts {
	f := Facts{Names: map[string]Name{}}
	for _, moves := range tags {
		for _, move := range moves {
			if name := r.names.rows[move.Image]; slices.ContainsFunc(name.Records, func(r store.Record) bool { return r.Commit }) {
				name.Promoted = true
				f.Names[move.Image] = name
			}
		}
	}
	return f
}

// movedSince reports whether a tag may have moved since an image was bound. The caller holds mu.
func (r *Replica) movedSince(moves Tag, image store.Record) bool {
	since := r.names.rows[image.Name].Seq
	return slices.ContainsFunc(moves, func(m Move) bool { return max(m.Newest, r.names.rows[m.Image].rank()) >= since })
}

func (m meeting) intact() error {
	if m.damage != "" {
		return fmt.Errorf("which images are in use is not known: %s", m.damage)
	}
	return nil
}

// ForgetHosts stops gc from sparing images for hosts, given by ID, until they speak again.
// seen has the versions that the operator went by. A host makes a later one at each check-in.
func (r *Replica) ForgetHosts(ctx context.Context, q Quorum, ids []string, seen map[string]uint64) error {
	_, err := r.decide(ctx, Quorum{Runs: q.Runs}, func(meeting) (Facts, error) {
		f := Facts{Hosts: map[string]Host{}}
		for _, id := range ids {
			host, known := r.hosts.rows[id]
			if version, dated := seen[id]; dated && !host.Forgotten && host.Version > version {
				return Facts{}, retry.Later(fmt.Errorf("%s has been heard of since the command began", host.Addr))
			} else if known {
				f.Hosts[id] = host.forget()
			}
		}
		return f, nil
	})
	return err
}

func (h Host) forget() Host { return Host{Statement: Statement{Version: h.Version}, Forgotten: true} }
