package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/store"
)

// Bind gives a name its meaning, and returns the record that stands: an earlier one, if this is a repeat.
func (r *Replica) Bind(ctx context.Context, q Quorum, record store.Record) (store.Record, error) {
	if err := store.CheckName(record.Name); err != nil {
		return record, err
	}
	_, err := r.decide(ctx, q, func(meeting) (Facts, error) {
		if len(r.tags.rows[record.Name]) > 0 {
			return Facts{}, tagTaken(record.Name)
		}
		switch old, err := r.image(record.Name); {
		case errors.Is(err, store.ErrNotFound):
			if err := r.checkRoom(0); err != nil {
				return Facts{}, err
			}
			record.Seq = r.newest() + 1
		case err != nil:
			return Facts{}, err
		case old.Digest != record.Digest:
			return Facts{}, store.Taken(old)
		default:
			record = old
		}
		return Facts{Names: map[string]Name{record.Name: bound(record)}}, nil
	})
	if err != nil {
		return record, err
	}
	return r.Image(record.Name) // telling the others may have shown a dispute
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

// newest is the highest Seq in use. The caller holds mu.
func (r *Replica) newest() (seq uint64) {
	for _, name := range r.names.rows {
		seq = max(seq, name.Seq)
	}
	for _, host := range r.hosts.rows {
		seq = max(seq, host.Horizon)
	}
	return seq
}

// Tagging points a tag at an image or at another tag's image. With no image, it deletes the tag.
type Tagging struct {
	Tag   string    `json:"tag"`
	Image Ref       `json:"image,omitzero"`
	At    time.Time `json:"-"`
	// Publish marks the end of a publish, perhaps a repeated one. It leaves alone a tag that has moved since the image was bound.
	Publish bool `json:"publish,omitempty"`
}

// Tagged is what a Tagging did.
type Tagged struct {
	Tag     string       `json:"tag"`
	Image   store.Record `json:"image,omitzero"`
	Was     string       `json:"was,omitempty"`
	Stayed  bool         `json:"stayed,omitempty"` // at Was: see Tagging.Publish
	Copies  int          `json:"copies"`
	Origins int          `json:"origins"`
}

// Tag moves a tag. A commit that gets a tag is a release from then on.
func (r *Replica) Tag(ctx context.Context, q Quorum, t Tagging) (done Tagged, err error) {
	if err := store.CheckName(t.Tag); err != nil {
		return done, err
	}
	done.Copies, err = r.decide(ctx, q, func(meeting) (_ Facts, err error) {
		moves := r.tags.rows[t.Tag]
		if _, isName := r.names.rows[t.Tag]; isName && t.Image.Name != "" {
			return Facts{}, fmt.Errorf("%s is, or was, an image's name, and cannot be a tag", t.Tag)
		}
		if err := r.checkRoomToMove(moves); err != nil {
			return Facts{}, err
		}
		if t.Image.Name != "" {
			done.Image, _, err = r.lookUp(t.Image.Name)
			if err == nil {
				err = t.Image.Check(done.Image)
			}
		} else if len(moves) == 0 {
			err = fmt.Errorf("tag %s: %w", t.Tag, store.ErrNotFound)
		}
		done.Tag, done.Was, done.Origins = t.Tag, moves.Image(), r.origins()
		move := Move{Image: done.Image.Name, At: t.At}
		if !t.Publish {
			move.Newest = r.newest()
		} else if r.movedSince(moves, done.Image) {
			done.Stayed = done.Was != done.Image.Name
			return Facts{}, err
		}
		// Even a move to where the tag is counts, since a silent origin may have moved it elsewhere.
		facts := Facts{Tags: map[string]Tag{t.Tag: moves.moved(r.Run, move)}}
		if done.Image.Commit {
			done.Image.Commit = false
			facts.Names = map[string]Name{done.Image.Name: bound(done.Image)}
		}
		return facts, err
	})
	return done, err
}

// movedSince reports whether a tag has moved since an image was bound. The caller holds mu.
func (r *Replica) movedSince(moves Tag, image store.Record) bool {
	return slices.ContainsFunc(moves, func(m Move) bool { return max(m.Newest, r.names.rows[m.Image].Seq) >= image.Seq })
}

// Remove retires names for good, all or none, and returns the images that they named.
func (r *Replica) Remove(ctx context.Context, q Quorum, names []string) (removed []Listing, err error) {
	_, err = r.decide(ctx, Quorum{Runs: q.Runs}, func(meeting) (Facts, error) {
		removed = slices.DeleteFunc(r.listings(), func(l Listing) bool { return !slices.Contains(names, l.Name) })
		for _, name := range names {
			if _, known := r.names.rows[name]; known {
				continue
			} else if len(r.tags.rows[name]) > 0 {
				return Facts{}, fmt.Errorf("%s is a tag: `swarmboot untag %s` deletes it", name, name)
			}
			return Facts{}, fmt.Errorf("image %.200s: %w", name, store.ErrNotFound)
		}
		for _, l := range removed {
			if len(l.Tags) > 0 {
				return Facts{}, fmt.Errorf("image %s has the tag %s: move or delete the tag first", l.Name, strings.Join(l.Tags, " and "))
			}
		}
		return r.removal(names), nil
	})
	return removed, err
}

func (r *Replica) removal(names []string) Facts {
	f := Facts{Names: map[string]Name{}}
	for _, name := range names {
		f.Names[name] = Name{Seq: r.names.rows[name].Seq}
	}
	return f
}

// Retention says which images are old.
type Retention struct {
	KeepLast int    `json:"keep_last"`        // how many of the newest releases stay, and how many of the newest commits
	Prefix   string `json:"prefix,omitempty"` // only names that start with this count
	DryRun   bool   `json:"dry_run,omitempty"`
}

// Retired sorts the old images.
type Retired struct {
	Removed []string `json:"removed"`
	InUse   []string `json:"in_use"` // a VM stands on each
	Tagged  []string `json:"tagged"`
}

// Retire removes the old images that have no VM and no tag.
func (r *Replica) Retire(ctx context.Context, q Quorum, rule Retention) (Retired, error) {
	old := Retired{Removed: []string{}, InUse: []string{}, Tagged: []string{}}
	if rule.KeepLast < 1 {
		return old, errors.New("at least one image must be kept")
	}
	_, err := r.decide(ctx, Quorum{Runs: q.Runs}, func(m meeting) (Facts, error) {
		// A name whose publish broke off, or that is disputed, must not push a good image out.
		listings := slices.DeleteFunc(r.listings(), func(l Listing) bool {
			return !strings.HasPrefix(l.Name, rule.Prefix) || !l.Held || len(r.names.rows[l.Name].Records) > 1
		})
		left := map[bool]int{} // by Commit: each kind is counted apart, so that debug disks push no release out
		for _, l := range listings {
			left[l.Commit]++
		}
		for _, l := range listings {
			left[l.Commit]--
			switch {
			case left[l.Commit] < rule.KeepLast:
			case len(l.Hosts) > 0:
				old.InUse = append(old.InUse, l.Name)
			case len(l.Tags) > 0:
				old.Tagged = append(old.Tagged, l.Name)
			default:
				old.Removed = append(old.Removed, l.Name)
			}
		}
		if rule.DryRun {
			return Facts{}, m.intact()
		}
		return r.removal(old.Removed), m.intact()
	})
	return old, err
}

func (m meeting) intact() error {
	if m.damage != "" {
		return fmt.Errorf("which images are in use is not known: %s", m.damage)
	}
	return nil
}

// ForgetHosts stops gc from sparing images for hosts, given by ID, until they speak again.
func (r *Replica) ForgetHosts(ctx context.Context, q Quorum, ids []string) error {
	_, err := r.decide(ctx, Quorum{Runs: q.Runs}, func(meeting) (Facts, error) {
		f := Facts{Hosts: map[string]Host{}}
		for _, id := range ids {
			if host, known := r.hosts.rows[id]; known {
				f.Hosts[id] = host.forget()
			}
		}
		return f, nil
	})
	return err
}

func (h Host) forget() Host { return Host{Statement: Statement{Version: h.Version}, Forgotten: true} }

// ForgetOrigin stops waiting for a member that does not answer, and reports whether the address was a member's.
func (r *Replica) ForgetOrigin(ctx context.Context, addr string) (bool, error) {
	r.mu.RLock()
	known, member := slices.Contains(r.addresses(), addr), r.members.rows[addr]
	r.mu.RUnlock()
	if !known || member.forgotten() {
		return known, nil
	}
	if _, err := r.Sync(ctx, addr); err == nil {
		return true, fmt.Errorf("origin %s is running; stop it first", addr)
	} else if ctx.Err() != nil {
		return true, ctx.Err()
	}
	return true, r.commit(Facts{Members: map[string]Member{addr: member + 1}})
}
