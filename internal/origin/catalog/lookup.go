package catalog

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

// ErrDisputed means that origins which were apart gave a name two meanings.
var ErrDisputed = errors.New("the origins disagree")

// Disputed is the error for a name with two digests.
func Disputed(name string, a, b piece.Name) error {
	return fmt.Errorf("%w about image %s, which is %s or %s: remove the name, and publish under another", ErrDisputed, name, a, b)
}

const (
	// ShortDigest is how many digits of a digest are shown, and the fewest that a Ref takes.
	ShortDigest = 12
	// recentMoves is how much of a tag's history an Answer has.
	recentMoves = 32
)

// Ref is NAME, TAG, or either with @DIGEST.
type Ref struct {
	Name   string `json:"name"`
	Digest string `json:"digest,omitempty"` // its first digits, in lower case
}

// ParseRef reads a Ref.
func ParseRef(text string) (Ref, error) {
	name, digest, pinned := strings.Cut(text, "@")
	ref, longest := Ref{name, strings.ToLower(digest)}, hex.EncodedLen(len(piece.Name{}))
	if pinned && (len(digest) < ShortDigest || len(digest) > longest || strings.Trim(ref.Digest, "0123456789abcdef") != "") {
		return ref, fmt.Errorf("%.80q is not a digest: give its first %d to %d hexadecimal digits", digest, ShortDigest, longest)
	}
	return ref, store.CheckName(name)
}

// Allows reports whether a digest is the one that the Ref asks for, if it asks for any.
func (ref Ref) Allows(digest piece.Name) bool { return strings.HasPrefix(digest.String(), ref.Digest) }

// Check is Allows with the reason.
func (ref Ref) Check(record store.Record) error {
	if !ref.Allows(record.Digest) {
		return fmt.Errorf("image %q has digest %s, not %s", ref.Name, record.Digest, ref.Digest)
	}
	return nil
}

// Image looks up a name, whether or not this origin holds the image.
func (r *Replica) Image(name string) (store.Record, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.image(name)
}

func (r *Replica) image(name string) (store.Record, error) {
	switch n, known := r.names.rows[name]; {
	case !known:
		return store.Record{}, fmt.Errorf("image %s: %w", name, store.ErrNotFound)
	case n.removed():
		return store.Record{}, fmt.Errorf("image %s was %w", name, store.ErrRemoved)
	case len(n.Records) > 1:
		return store.Record{}, Disputed(name, n.Records[0].Digest, n.Records[1].Digest)
	default:
		return n.Records[0], nil
	}
}

// LookUp is Image for a name or a tag. A publish starts with it, and so hears early if no name is free.
func (r *Replica) LookUp(name string) (store.Record, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	record, _, err := r.lookUp(name)
	if errors.Is(err, store.ErrNotFound) {
		if len(r.tags.rows[name]) > 0 {
			return record, tagTaken(name)
		}
		err = cmp.Or(r.checkRoom(0), err)
	}
	return record, err
}

func (r *Replica) lookUp(name string) (record store.Record, moves Tag, err error) {
	moves = r.tags.rows[name]
	_, isName := r.names.rows[name]
	switch {
	case !moves.Settled():
		err = fmt.Errorf("%w about tag %s, which each moved while the other was away: tag the right image again", ErrDisputed, name)
	case moves.Image() == "":
		record, err = r.image(name)
		return record, nil, err
	case isName:
		err = fmt.Errorf("%w on whether %s is a tag or an image: delete the tag", ErrDisputed, name)
	default:
		record, err = r.image(moves.Image())
	}
	return record, moves, err
}

// Answer is one origin's word on a name or a tag.
type Answer struct {
	Record  store.Record `json:"record"`
	Moves   Tag          `json:"moves,omitempty"` // a tag's latest
	Run     string       `json:"run"`
	Origins int          `json:"origins"` // members
	// Lone means that another member may know better: of a later move, a removal or another digest.
	Lone bool `json:"lone,omitempty"`
}

// Resolve finds an image that this origin holds. If a host asks, gc spares the image until the host releases it.
// That takes a write only for a host that has not been checked in since its node started.
func (r *Replica) Resolve(name string, by *Caller) (Answer, error) {
	if err := r.Estranged(); err != nil {
		return Answer{}, retry.Later(err)
	}
	if by == nil {
		answer, _, err := r.resolveFor(name, "")
		return answer, err
	}
	if r.Admit(*by) != nil {
		return Answer{}, retry.Later(ErrCloned) // its check-in renews the ID
	}
	if err := r.checkFarm(*by); err != nil {
		return Answer{}, retry.Later(err) // its check-in may move it
	}
	statement := r.heardAs(by.Statement)
	if heard := r.Host(by.ID).Hearsay; heard.join(by.Hearsay) != heard {
		r.apply(Facts{Hosts: map[string]Host{by.ID: {Statement: statement}}})
	}
	answer, onDisk, err := r.resolveFor(name, by.ID)
	if err != nil || onDisk.covers(answer.Record.Seq) && onDisk.knowsRun(by.Statement) {
		return answer, err
	}
	r.apply(Facts{Hosts: map[string]Host{by.ID: {Statement: statement, Horizon: answer.Record.Seq}}})
	var saveErr error
	if onDisk.covers(answer.Record.Seq) { // a disk that takes no write must not stop the boots of a host that has only restarted
		saveErr = r.SaveHosts()
	} else {
		saveErr = r.Shelf.WithSpareRoom(r.SaveHosts)
	}
	// gc spreads a removal and then reads the horizons. This does the reverse, so one sees the other.
	answer, onDisk, err = r.resolveFor(name, by.ID)
	if err == nil && !onDisk.covers(answer.Record.Seq) {
		return Answer{}, retry.Later(cmp.Or(saveErr, fmt.Errorf("%s or this host's record has just changed", name)))
	}
	return answer, err
}

// resolveFor also returns the host's saved record, unless the host has been forgotten since.
func (r *Replica) resolveFor(name, id string) (a Answer, onDisk Host, err error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	a, err = r.answer(name)
	if r.hosts.rows[id].covers(a.Record.Seq) {
		onDisk = r.saved.rows[id]
	}
	return a, onDisk, err
}

// answer is this origin's word on a name or a tag. The caller holds mu.
func (r *Replica) answer(name string) (a Answer, err error) {
	unmet := r.unmet()
	doubt, outdated := r.doubt(unmet), r.outdated(unmet)
	a = Answer{Run: r.Run, Origins: r.origins()}
	if errors.Is(doubt, errStray) {
		a.Origins++ // at least
	}
	a.Record, a.Moves, err = r.lookUp(name)
	if r.names.rows[a.Record.Name].Unfinished {
		err = errUnfinished(a.Record.Name)
	}
	a.Lone = doubt != nil || slices.ContainsFunc(r.others(), func(addr string) bool {
		return len(a.Moves) > 0 || r.peers[addr].sent < r.names.changed[name]
	})
	switch {
	case doubt != nil && (len(a.Moves) > 0 || errors.Is(err, store.ErrNotFound)):
		return a, doubt
	case err != nil:
		return a, err
	case outdated != nil:
		return a, outdated
	case r.held[a.Record.Name].Digest != a.Record.Digest:
		return a, retry.Later(fmt.Errorf("it has yet to get image %s from another origin, or from a repeat of its publish", a.Record.Name))
	}
	a.Moves = a.Moves[max(0, len(a.Moves)-recentMoves):]
	return a, nil
}

// Refusal says why this origin turns down tags, or names too, if it does.
func (r *Replica) Refusal() error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	awaited := r.unmet()
	return cmp.Or(r.outdated(awaited), r.doubt(awaited))
}

// doubt says why this origin may lack changes that another has. The caller holds mu.
func (r *Replica) doubt(unmet []string) error {
	if len(unmet) > 0 {
		return unmetError(unmet)
	}
	if r.stray() {
		return errStray
	}
	return nil
}

func unmetError(unmet []string) error {
	return retry.Later(fmt.Errorf("it refuses tags and changes, since it has not reached origin %s since it started, and its store may be out of date: "+
		"start that origin or, if this one missed no change, run `swarmboot forget %s`", strings.Join(unmet, " or "), unmet[0]))
}

// Choose makes one of several origins' answers. It is sure if every origin answered, or if the others cannot know better.
func Choose(name string, answers []Answer) (record store.Record, sure bool, err error) {
	last := func(a Answer) (move Move) {
		if len(a.Moves) > 0 {
			move = a.Moves[len(a.Moves)-1]
		}
		return move
	}
	best := slices.MaxFunc(answers, func(a, b Answer) int { return last(a).Number - last(b).Number })
	runs, origins, lone := map[string]bool{}, 0, true
	for _, a := range answers {
		runs[a.Run], origins, lone = true, max(origins, a.Origins), lone && a.Lone
		if a.Record.Name == best.Record.Name && a.Record.Digest != best.Record.Digest {
			return record, false, Disputed(a.Record.Name, best.Record.Digest, a.Record.Digest)
		}
		// Every move that any origin knows, as far back as can be seen, must lead to the chosen one.
		behind := func(m Move) bool {
			return m.Number < best.Moves[0].Number && !m.same(last(a)) || slices.ContainsFunc(best.Moves, m.same)
		}
		if a.Record.Name != best.Record.Name && (len(a.Moves) == 0 || slices.ContainsFunc(a.Moves, func(m Move) bool { return !behind(m) })) {
			return record, false, retry.Later(fmt.Errorf("the origins have yet to agree on tag %s", name))
		}
	}
	return best.Record, len(best.Moves) == 0 && !lone || len(runs) >= origins, nil
}
