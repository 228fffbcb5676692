package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/fastjson"
	"swarmboot/internal/platform/retry"
)

// Command is one entry of the log. It has a Tick, and at most one of the fields after that.
type Command struct {
	// ID is random, and is set on the commands that change names and tags. It stays the same when a command is sent again.
	ID string `json:"id,omitempty"`
	// Began is History.Decided from just before the command was first sent.
	Began uint64    `json:"began,omitempty"`
	At    time.Time `json:"at,omitzero"` // by the proposer's clock; it orders nothing
	By    Author    `json:"by,omitzero"` // only for the members' own logs
	Tick  Tick      `json:"tick,omitzero"`

	// The commands with an ID.
	Bind   *Binding   `json:"bind,omitempty"`
	Tag    *Tagging   `json:"tag,omitempty"`
	Remove *Removal   `json:"remove,omitempty"`
	Retire *Retention `json:"retire,omitempty"`
	Pardon bool       `json:"pardon,omitempty"` // accepts that history was lost
	// Answered names a tag whose rollback's result has reached the operator.
	Answered string `json:"answered,omitempty"`

	// The others, which are harmless when they are repeated or late.
	Sweep        *Sweep            `json:"sweep,omitempty"`
	ForgetHosts  map[string]uint64 `json:"forget_hosts,omitempty"` // by ID, the version of the statement that the operator went by
	Lapse        bool              `json:"lapse,omitempty"`        // forgets the hosts whose time is up
	ForgetMember string            `json:"forget_member,omitempty"`
	Wake         *Waking           `json:"wake,omitempty"`
	Hear         News              `json:"hear,omitempty"`
	Lose         *Receipt          `json:"lose,omitempty"`    // a host has shown this
	Upgrade      int               `json:"upgrade,omitempty"` // the Format that every member knows
	Begin        bool              `json:"begin,omitempty"`   // gives an ID to a farm that has only a store's proposals
}

// Tick advances the farm's clock by what one member's monotonic clock has measured. It counts only if no other command has come
// since that member's measurement began, so no stretch of time counts twice, and no machine's date matters.
type Tick struct {
	After   uint64        `json:"after"` // State.Steps
	Elapsed time.Duration `json:"elapsed"`
}

// Outcome is what a command did.
type Outcome struct {
	Refusal  *Refusal     `json:"refusal,omitempty"`  // it did nothing
	Image    store.Record `json:"image,omitzero"`     // as bound
	Decision uint64       `json:"decision,omitempty"` // a binding's number in the History
	Tagged   []Tagged     `json:"tagged,omitempty"`
	Retired  Retired      `json:"retired,omitzero"`
	Swept    Swept        `json:"swept,omitzero"`
	// Begun is set if this was the farm's first change.
	Begun FarmID `json:"begun,omitempty"`
}

// Err is the reason for a refusal, or nil.
func (o Outcome) Err() error {
	if o.Refusal == nil {
		return nil
	} else if o.Refusal.Temporary {
		return retry.Later(o.Refusal)
	}
	return o.Refusal
}

// ErrLate means that a command was void, since the farm has changed under it. A command that still lives begins again.
var ErrLate = errors.New("the farm has changed meanwhile, so nothing was done")

// Refusal is an error that can pass through the log, and keeps its kind.
type Refusal struct {
	Text      string `json:"text"`
	Kind      string `json:"kind,omitempty"`
	Temporary bool   `json:"temporary,omitempty"`
}

var refusalKinds = map[string]error{"removed": store.ErrRemoved, "taken": store.ErrTaken, "not-found": store.ErrNotFound, "late": ErrLate}

func (r *Refusal) Error() string { return r.Text }
func (r *Refusal) Unwrap() error { return refusalKinds[r.Kind] }

func refuse(err error) Outcome {
	refusal := &Refusal{Text: err.Error(), Temporary: retry.Worthwhile(err)}
	for _, kind := range sortedKeys(refusalKinds) {
		if errors.Is(err, refusalKinds[kind]) {
			refusal.Kind = kind
		}
	}
	return Outcome{Refusal: refusal}
}

func (s *State) apply(c Command) (outcome Outcome) {
	if c.Tick.After == s.Steps {
		s.Clock += c.Tick.Elapsed
	}
	s.Steps++
	var err error
	switch {
	case c.ID != "":
		return s.decide(c)
	case c.Sweep != nil:
		outcome.Swept, err = s.sweep(*c.Sweep)
	case c.ForgetHosts != nil:
		err = s.forgetHosts(c.ForgetHosts)
	case c.Lapse:
		s.lapse()
	case c.ForgetMember != "":
		s.forgetMember(c.ForgetMember)
	case c.Wake != nil:
		if s.upgraded() && s.Members[c.Wake.Addr].Run != c.Wake.Run {
			s.noteWaking(*c.Wake)
		}
		s.wake(*c.Wake)
	case c.Upgrade > s.Format:
		if !s.upgraded() {
			s.doubtOrder()
		}
		s.Format = c.Upgrade
	case c.Begin && s.upgraded():
		s.begin()
	case c.Hear != nil:
		s.hear(c.Hear)
	case c.Lose != nil && s.lacks(*c.Lose):
		s.History.Lost = c.Lose
	}
	if err != nil {
		return refuse(err)
	}
	return outcome
}

// change carries out a command with an ID. It alters nothing if it fails.
func (s *State) change(c Command) (outcome Outcome, err error) {
	switch {
	case c.Pardon:
		s.pardon(c.At)
		if s.upgraded() {
			s.noteLoss()
		}
	case s.History.Lost != nil:
		err = ErrHistoryLost
	case c.Bind != nil:
		outcome.Image, outcome.Tagged, err = s.bind(c, *c.Bind)
		outcome.Decision = s.History.Decided
	case c.Tag != nil:
		outcome.Tagged, err = s.tag(c, *c.Tag)
	case c.Answered != "" && s.upgraded():
		s.acknowledge(c)
	case c.Remove != nil:
		outcome.Retired.Removed, err = s.remove(c, *c.Remove)
	case c.Retire != nil:
		outcome.Retired, err = s.retire(c, *c.Retire)
	default:
		err = errors.New("the command asks for nothing")
	}
	return outcome, err
}

// Encode gives a command's form in the log.
func (c Command) Encode() []byte {
	data, _ := json.Marshal(c) // its times all came from JSON or from the clock
	return data
}

// Decode reads an entry of the log. One that is no command does nothing.
func Decode(data []byte) (c Command) {
	if fastjson.Unmarshal(data, &c) != nil {
		return Command{}
	}
	return c
}

// IDOf returns the ID of an entry's command, if it has one. It is cheap for the others, which can be large.
func IDOf(entry []byte) string {
	if !bytes.HasPrefix(entry, []byte(`{"id":`)) {
		return ""
	}
	return Decode(entry).ID
}

// Touching returns a function that reports whether applying an entry could change the answer to a lookup of a word.
// A tag's image cannot be removed, so only the word itself matters. A live name keeps its digest, so binding it again does not.
func (c *Catalog) Touching(word string) func(entry []byte) bool {
	c.mu.RLock()
	isTag := c.state.Tags[word].Image() != ""
	_, notLive := c.state.image(word)
	c.mu.RUnlock()
	return func(entry []byte) bool {
		if IDOf(entry) == "" {
			return false
		}
		command := Decode(entry)
		_, moves := command.Moves(word)
		return moves || command.Bind != nil && command.Bind.Record.Name == word && notLive != nil ||
			command.Remove != nil && slices.Contains(command.Remove.Names, word) ||
			command.Retire != nil && !isTag && c.mayRetire(command, word)
	}
}

// Moves reports whether a command would move a tag, and to where, if the command says.
func (c Command) Moves(tag string) (image string, moves bool) {
	switch {
	case c.Bind != nil:
		return c.Bind.Record.Name, c.Bind.Rereaders == 0 && slices.Contains(slices.Concat(c.Bind.Tags, c.Bind.Promised), tag)
	case c.Tag != nil:
		return c.Tag.Image.Name, c.Tag.Tag == tag
	default:
		return "", false
	}
}
