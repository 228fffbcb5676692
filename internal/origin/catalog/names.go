package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// maxEntries bounds the names, removed or not, the tags' moves and the labels. A name is never reused, so none can be dropped.
const maxEntries = 250_000

// ErrConflict means that one name has been seen with two digests, which only separate farms can give it.
var ErrConflict = errors.New("the name has had other bytes")

// Conflict is the error for a name with two digests.
func Conflict(name string, a, b piece.Name) error {
	return fmt.Errorf("%w: image %s is %s in one place and %s in another, so these are not of one farm. Give every origin the same --peers", ErrConflict, name, a, b)
}

// Binding gives an image its name. Unless Rereaders is set, it also makes the image safe, and moves tags to it.
type Binding struct {
	Record store.Record `json:"record"`
	Tags   []string     `json:"tags,omitempty"`
	// Proposal marks a record that an origin has found in its store, where `publish --store` left it.
	Proposal bool `json:"proposal,omitempty"`
	// Anew marks a proposal that an earlier log may have given to hosts.
	Anew bool `json:"anew,omitempty"`
	// Dated is the publisher's date, and the record has the origin's. For a proposal it is the other way round.
	Dated time.Time `json:"dated,omitzero"`
	// Base names the image that the publish reads in place of a backing file. Its repeat needs that until the image is safe.
	Base string `json:"base,omitempty"`

	// Rereaders leaves a new name only bootable, and its tags Pending. A name that is bound already keeps its stage.
	Rereaders int `json:"rereaders,omitempty"`
	// Uploaded says that the origin which binds the name has all of its pieces, as it has unless the publish is early.
	Uploaded bool `json:"uploaded,omitempty"`
	// Later has tags that are only promised, and Warm says that they wait until the hosts are warm.
	Later []string `json:"later,omitempty"`
	Warm  bool     `json:"warm,omitempty"`
	// Since is the Decision of this publish's first binding, or for a repeat the next after its start. The tags' moves count as made then.
	Since uint64 `json:"since,omitempty"`
	// Promised has the tags of other publishes that are now due, since an entry must name every tag that it may move. See Catalog.Touching.
	Promised []string `json:"promised,omitempty"`
}

// bind returns the record that stands, which is an earlier one if the same bytes had the name already.
func (s *State) bind(c Command, b Binding) (store.Record, []Tagged, error) {
	record, err := s.admit(b.Record)
	if err != nil {
		return record, nil, err
	}
	own := b.Tags
	if s.upgraded() {
		own = slices.Concat(b.Tags, b.Later)
	}
	for _, tag := range own {
		if tag == record.Name {
			return record, nil, NotATag(tag)
		} else if err := s.checkMove(c, tag, record.Name); err != nil {
			return record, nil, err
		}
	}
	if !s.upgraded() {
		b.Base, b.Uploaded = "", false
	}
	before, bound := s.Names[record.Name]
	if !bound {
		s.setProvenance(record.Name, record.Provenance)
	}
	if !bound && !b.Proposal && s.upgraded() {
		s.checkDate(b)
	}
	record, s.Seq = record.Bare(), max(s.Seq, record.Seq)
	if b.Rereaders > 0 {
		if !bound {
			s.setName(record.Name, Name{Record: record,
				Pending: &Pending{Rereaders: b.Rereaders, Tags: b.Tags, Decision: s.History.Decided, Base: b.Base, Uploaded: b.Uploaded}})
		}
		s.promise(record.Name, own, b.Warm)
		return record, nil, nil
	}
	s.setName(record.Name, Name{Record: record, FormerSeq: before.FormerSeq, Promises: before.Promises})
	if b.Proposal && !bound && s.upgraded() {
		s.noteAdoption(b)
	}
	var tagged []Tagged
	for _, tag := range b.Tags {
		tagged = append(tagged, s.release(tag, record, c.At, min(cmp.Or(b.Since, s.History.Decided), s.History.Decided)))
	}
	// These are the tags of a publish that was cut off. It undoes no later move, and nobody is left to hear of a refusal.
	for _, p := range before.promises() {
		if slices.Contains(b.Promised, p.Tag) && !slices.Contains(own, p.Tag) && s.stands(before, p) {
			s.release(p.Tag, record, c.At, p.Decision)
		}
	}
	s.promise(record.Name, b.Later, b.Warm)
	return s.Names[record.Name].Record, tagged, nil
}

// release makes a publish's move, as of a decision. The tag stays if an operator or a newer image has moved it since the image was first bound.
// So neither a publish that ends late nor a job that is run again can undo a rollback.
func (s *State) release(tag string, image store.Record, at time.Time, decision uint64) Tagged {
	if s.movedSince(tag, image) {
		was := s.Tags[tag].Image()
		if was == image.Name {
			s.repeat(tag, Move{Decision: decision})
		}
		return Tagged{Tag: tag, Image: image, Was: was, Stayed: was != image.Name}
	}
	return s.move(tag, Move{Image: image.Name, At: at, Decision: max(decision, s.Tags[tag].last().Decision)})
}

// admit numbers a record, or returns the one that it repeats, or says why its name is not free.
func (s *State) admit(record store.Record) (store.Record, error) {
	switch old, err := s.lookUpToBind(record.Name); {
	case errors.Is(err, store.ErrNotFound):
		record.Seq, record.Unranked = s.Seq+1, false
		return record, record.Check()
	case err != nil:
		return record, err
	case old.Name != record.Name:
		return record, tagTaken(record.Name)
	case old.Digest != record.Digest:
		return record, store.Taken(old)
	default:
		return old, nil
	}
}

// lookUpToBind is lookUp that says "not found" only of a word that can be bound.
func (s *State) lookUpToBind(word string) (store.Record, error) {
	record, err := s.lookUp(word)
	if !errors.Is(err, store.ErrNotFound) {
		return record, err
	} else if s.isTag(word) {
		return record, tagTaken(word)
	} else if full := s.checkRoom(0); full != nil {
		return record, full
	}
	return record, err
}

// isTag reports whether a word has been a tag, or is promised as one.
func (s *State) isTag(word string) bool {
	return len(s.Tags[word]) > 0 || s.upgraded() && s.isPromised(word)
}

// lookUp finds the live image that a name or a tag means.
func (s *State) lookUp(word string) (store.Record, error) {
	if image := s.Tags[word].Image(); image != "" {
		word = image
	}
	return s.image(word)
}

func (s *State) image(name string) (store.Record, error) {
	switch n, known := s.Names[name]; {
	case !known:
		return store.Record{}, fmt.Errorf("image %s: %w", name, store.ErrNotFound)
	case !n.live():
		return store.Record{}, fmt.Errorf("image %s was %w", name, store.ErrRemoved)
	default:
		return n.Record, nil
	}
}

// checkRoom fails if the catalogue has no room for another entry, which may be one of some spare ones.
func (s *State) checkRoom(spare int) error {
	entries := len(s.Names)
	for _, moves := range s.Tags {
		entries += len(moves)
	}
	if entries >= maxEntries+spare {
		return fmt.Errorf("the farm has reached its limit of %d names and tag moves, removed names included: publish to new, empty origins", maxEntries)
	} else if entries+s.LabelBytes/labelBytesPerEntry >= maxEntries+spare {
		return fmt.Errorf("the farm's catalogue is full, with %d MB of labels: remove some images", s.LabelBytes/1e6)
	}
	return nil
}

func tagTaken(name string) error { return fmt.Errorf("%s is a tag, and so %w", name, store.ErrTaken) }

// Aside is the name under which the farm keeps a store's image if the name in its record means something else.
func Aside(record store.Record) store.Record {
	record.Name = fmt.Sprintf("%.100s.conflict-%.*s", record.Name, ShortDigest, record.Digest)
	return record
}

// Removal retires names for good, all or none.
type Removal struct {
	Names []string `json:"names"`
	// Unreadable are those among them that only a damaged record in the origin's store tells of.
	Unreadable []string `json:"unreadable,omitempty"`
}

// remove returns the names that were live.
func (s *State) remove(c Command, r Removal) ([]string, error) {
	tags := s.tagsByImage()
	for _, name := range r.Names {
		switch _, known := s.Names[name]; {
		case len(tags[name]) > 0:
			return nil, fmt.Errorf("image %s has the tag %s: move or delete the tag first", name, strings.Join(tags[name], " and "))
		case !known && len(s.Tags[name]) > 0:
			return nil, fmt.Errorf("%s is a tag: `swarmboot untag %s` deletes it", name, name)
		case !known && !slices.Contains(r.Unreadable, name):
			return nil, fmt.Errorf("image %.200s: %w", name, store.ErrNotFound)
		}
	}
	for _, moves := range s.Tags {
		if moves.movedAfter(c.Began) && slices.ContainsFunc(moves, func(m Move) bool { return slices.Contains(r.Names, m.Image) }) {
			return nil, ErrLate
		}
	}
	if s.upgraded() && s.publishedAfter(c.Began, r.Names) {
		return nil, ErrLate
	}
	removed := []string{}
	for _, key := range r.Names {
		if name := s.Names[key]; name.live() {
			name.Record.Name = key
			s.discard(name)
			removed = append(removed, key)
		}
	}
	return removed, nil
}

// publishedAfter reports whether a publish of one of some names has succeeded after a recent decision, and before the present one.
func (s *State) publishedAfter(decision uint64, names []string) bool {
	recent, before := s.History.Recent, s.History.Decided-1
	since := min(before-min(decision, before), uint64(len(recent)))
	return slices.ContainsFunc(recent[uint64(len(recent))-since:], func(d Decision) bool { return slices.Contains(names, d.Outcome.Image.Name) })
}

// discard puts an image in the trash.
func (s *State) discard(name Name) {
	s.setProvenance(name.Record.Name, store.Provenance{})
	s.Removals++
	name.Removal = s.Removals
	s.setName(name.Record.Name, name)
	if !name.Freed {
		s.Trash = append(s.Trash, name.Record.Name)
	}
}
