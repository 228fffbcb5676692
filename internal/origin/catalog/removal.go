package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

// Remove retires names for good, all or none, and returns the images that they named.
func (r *Replica) Remove(ctx context.Context, q Quorum, names []string) (removed []Listing, err error) {
	_, err = r.decide(ctx, Quorum{Runs: q.Runs}, func(m meeting) (Facts, error) {
		removed = slices.DeleteFunc(r.listings(), func(l Listing) bool { return !slices.Contains(names, l.Name) })
		for _, name := range names {
			if _, known := r.names.rows[name]; known || r.checkUnrecorded(name) != nil {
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
		return r.removal(names), cmp.Or(r.checkTagsKnown(m), r.checkTimely(q, names))
	})
	return removed, err
}

// ErrLate means that an order to remove may be older than a tag of its image. A command that still lives orders it again.
var ErrLate = errors.New("nothing was removed, since a tag has moved meanwhile")

// Changes counts the catalogue's changes in this run.
func (r *Replica) Changes() uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.changes
}

// checkTimely fails if a tag that has had one of some images has moved since their removal was ordered. The caller holds mu.
func (r *Replica) checkTimely(q Quorum, names []string) error {
	if q.Began == nil {
		return nil
	}
	for _, moves := range r.tags.since(*q.Began) {
		if slices.ContainsFunc(moves, func(m Move) bool { return slices.Contains(names, m.Image) }) {
			return ErrLate
		}
	}
	return nil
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
	// Heard has the IDs of the hosts that have just said what they use. Any other may have attached an image unheard.
	Heard []string `json:"-"`
	// Elsewhere has the images that other origins hold.
	Elsewhere []store.Record `json:"-"`
}

// Retired sorts the old images.
type Retired struct {
	Removed []string `json:"removed"`
	InUse   []string `json:"in_use"` // a VM stands on each
	Tagged  []string `json:"tagged"`
	Unheard []Spare  `json:"unheard,omitempty"` // each may have a VM on a host that has not answered
}

// Retire removes the old images that have no tag, and are known to have no VM.
func (r *Replica) Retire(ctx context.Context, q Quorum, rule Retention) (Retired, error) {
	old := Retired{Removed: []string{}, InUse: []string{}, Tagged: []string{}}
	if rule.KeepLast < 1 {
		return old, errors.New("at least one image must be kept")
	}
	heard := slices.Sorted(slices.Values(rule.Heard))
	_, err := r.decide(ctx, Quorum{Runs: q.Runs}, func(m meeting) (Facts, error) {
		for _, l := range r.old(rule) {
			unheard := slices.DeleteFunc(r.spares(l.Record), func(s Spare) bool { return listed(heard, s.ID) })
			switch {
			case len(l.Hosts) > 0:
				old.InUse = append(old.InUse, l.Name)
			case len(l.Tags) > 0:
				old.Tagged = append(old.Tagged, l.Name)
			case len(unheard) > 0:
				old.Unheard = append(old.Unheard, unheard...)
			default:
				old.Removed = append(old.Removed, l.Name)
			}
		}
		if rule.DryRun {
			return Facts{}, m.intact()
		}
		return r.removal(old.Removed), cmp.Or(m.intact(), r.checkTimely(q, old.Removed))
	})
	return old, err
}

// old lists the images that enough newer ones have replaced. The caller holds mu.
func (r *Replica) old(rule Retention) []Listing {
	listings := slices.DeleteFunc(r.listings(), func(l Listing) bool {
		return !strings.HasPrefix(l.Name, rule.Prefix) || len(r.names.rows[l.Name].Records) > 1
	})
	elsewhere := map[Ref]bool{}
	for _, record := range rule.Elsewhere {
		elsewhere[Ref{record.Name, record.Digest.String()}] = true
	}
	var releases, commits []store.Record // counted apart, so that debug disks push no release out
	for _, l := range listings {
		switch {
		case !l.Held && !elsewhere[Ref{l.Name, l.Digest.String()}] || l.Unfinished: // a publish that broke off must not push a good image out
		case l.Commit:
			commits = append(commits, l.Record)
		default:
			releases = append(releases, l.Record)
		}
	}
	newer := map[bool]func(store.Record) int{false: r.newerThan(releases), true: r.newerThan(commits)}
	return slices.DeleteFunc(listings, func(l Listing) bool { return newer[l.Commit](l.Record) < rule.KeepLast })
}

// notices returns what must be on every origin's disk before some facts remove names. The caller holds mu.
func (r *Replica) notices(f Facts) Facts {
	notices := Facts{Names: map[string]Name{}}
	for key, name := range f.Names {
		if row := r.names.rows[key]; name.removed() && !row.removed() && !row.noticed() && len(r.others()) > 0 {
			row.Notice = max(row.Notice, r.membership()<<32) + 1
			notices.Names[key] = row
		}
	}
	return notices
}

// giveNotice tells every origin of a removal before it is made, so that none acts on the names while this one is away.
// tags is the tags' last change when the removal was decided.
func (r *Replica) giveNotice(ctx context.Context, m meeting, notices Facts, tags uint64) error {
	if notices.size() == 0 {
		return nil
	}
	if err := errors.Join(m.current("remove images"), ctx.Err()); err != nil {
		return err
	}
	if err := r.commit(notices); err != nil {
		return err
	}
	for _, addr := range r.Others() {
		if reply, err := r.Sync(ctx, addr); err != nil {
			return retry.Later(fmt.Errorf("nothing was removed, since it needs every origin: %w", err))
		} else if reply.Deciding && reply.Run != r.Run { // alone, and perhaps before the notice came
			return retry.Later(ErrBusy)
		}
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.tags.last != tags {
		return retry.Later(ErrBusy)
	}
	return nil
}

// withdrawal ends the notices among some names.
func withdrawal(names map[string]Name) Facts {
	f := Facts{Names: map[string]Name{}}
	for key, name := range names {
		if name.noticed() {
			name.Notice++
			f.Names[key] = name
		}
	}
	return f
}

// membership rises whenever an origin is forgotten or taken back. It is the upper half of a notice. The caller holds mu.
func (r *Replica) membership() (sum uint64) {
	for _, member := range r.members.rows {
		sum += uint64(member)
	}
	return sum
}

// lapsed ends the notices of which no removal came, as every origin that can have made one has just shown. The caller holds mu.
func (r *Replica) lapsed(m meeting) Facts {
	if len(m.silent) > 0 {
		return Facts{}
	}
	f := withdrawal(r.names.rows)
	if slices.ContainsFunc(slices.Collect(maps.Values(r.members.rows)), Member.forgotten) {
		maps.DeleteFunc(f.Names, func(_ string, name Name) bool { return name.Notice>>32 != r.membership() })
	}
	return f
}

// checkNotice fails if an origin that is away may have removed a name. The caller holds mu.
func (r *Replica) checkNotice(name string) error {
	if !r.names.rows[name].noticed() {
		return nil
	}
	return retry.Later(fmt.Errorf("a removal of %s broke off, and an origin that is away, or has been forgotten since, may have made it: start that origin, or use another image", name))
}
