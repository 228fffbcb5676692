package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/image/store"
)

// tagModel gives one tag random commands, and works out from a plain list of them where the tag must be.
// Its times count the commands that the log has decided.
type tagModel struct {
	*farm
	random *rand.Rand

	at        string // the tag's image
	changes   int
	acts      []act
	bound     map[string]uint64 // when each image got its name
	images    []string
	publishes []*modelPublish // those that have promised the tag, and not ended
	heldUp    []Command
	lostBack  bool // an operator is still to repeat a rollback

	story  []string
	broken map[string]bool // the rules
}

// An act is a command that took effect, even if the tag stayed.
type act struct {
	time, place uint64
	image       string
	operator    bool
	onlyVoids   bool // it is a promise, or a rollback that an earlier command has made
}

type modelPublish struct {
	image        string
	place        uint64
	warm, killed bool
}

// The rules that the model checks.
const (
	oneOrder      = "the tag follows the order of the log"
	heldUpIsVoid  = "a command that was held up undoes no later one"
	onlyRealMoves = "a repeat adds nothing to the history"
	gcSeesPromise = "gc spares an image that is still to get the tag"
	untagSees     = "untag finds a promised tag"
	backOnce      = "a repeated rollback undoes nothing more"
)

func (m *tagModel) check(rule string, holds bool) {
	if !holds {
		m.broken[rule] = true
	}
}

func (m *tagModel) now() uint64 { return m.Summary().Decided }

func (m *tagModel) send(c Command) Outcome {
	outcome := m.log(c)
	m.story = append(m.story, fmt.Sprintf("%d: %s: %v", m.now(), c.Encode(), outcome.Err()))
	return outcome
}

func (m *tagModel) point(a act) {
	if a.image != m.at || m.changes == 0 {
		m.changes++
	}
	a.time = m.now()
	m.at, m.acts = a.image, append(m.acts, a)
}

// barred reports whether an operator has had a say since an image was bound, or the tag has been at it or at a newer one.
func (m *tagModel) barred(image string) bool {
	return slices.ContainsFunc(m.acts, func(a act) bool {
		return !a.onlyVoids && (a.operator && a.time > m.bound[image] || m.bound[a.image] >= m.bound[image])
	})
}

func (m *tagModel) awaited() []*modelPublish {
	return slices.DeleteFunc(slices.Clone(m.publishes), func(p *modelPublish) bool { return m.barred(p.image) })
}

func (m *tagModel) someImage() string { return m.images[max(0, len(m.images)-1-m.random.IntN(3))] }

// beginPublish makes the first entry of a new image's publish or of a repeat, in any of its forms.
func (m *tagModel) beginPublish() {
	p := &modelPublish{image: fmt.Sprint("rc", len(m.images)), warm: m.random.IntN(3) == 0, killed: m.random.IntN(2) == 0}
	if len(m.images) > 0 && m.random.IntN(2) == 0 {
		p.image = m.someImage()
	}
	b := Binding{Record: recordOf(p.image), Rereaders: m.random.IntN(2), Warm: p.warm}
	tags := m.random.IntN(4) > 0
	if tags && b.Rereaders > 0 && !p.warm {
		b.Tags = []string{"latest"}
	} else if tags {
		b.Later = []string{"latest"}
	}
	p.place = m.send(m.begin(Command{Bind: &b})).Decision
	if m.bound[p.image] == 0 {
		m.bound[p.image], m.images = p.place, append(m.images, p.image)
	}
	if b.Rereaders == 0 || tags { // the model follows only an image's latest publish
		m.publishes = slices.DeleteFunc(m.publishes, func(other *modelPublish) bool { return other.image == p.image })
	}
	if tags {
		m.publishes, m.acts = append(m.publishes, p), append(m.acts, act{time: p.place, onlyVoids: true})
	}
}

// endPublish makes a last entry, as the publisher does or, if that was killed, an origin.
func (m *tagModel) endPublish() {
	if len(m.publishes) == 0 {
		return
	}
	i := m.random.IntN(len(m.publishes))
	p := m.publishes[i]
	m.publishes = slices.Delete(m.publishes, i, i+1)
	b, moves := Binding{Record: recordOf(p.image), Tags: []string{"latest"}, Since: p.place}, !m.barred(p.image) || m.at == p.image
	if p.killed {
		b = Binding{Record: b.Record, Promised: m.Due(p.image, p.warm)}
		moves = !m.barred(p.image) && !slices.ContainsFunc(m.acts, func(a act) bool { return a.place > p.place })
	}
	m.send(m.begin(Command{Bind: &b}))
	if moves {
		m.point(act{place: p.place, image: p.image})
	}
}

// operate begins a tag or an untag, and may leave it on the network.
func (m *tagModel) operate() {
	image := []string{"", m.at, m.someImage()}[m.random.IntN(3)]
	if m.Pending(image) == nil {
		m.heldUp = append(m.heldUp, m.begin(tagging(image, "latest")))
	}
	if m.random.IntN(3) == 0 {
		m.deliver()
	}
}

func (m *tagModel) deliver() {
	if len(m.heldUp) == 0 {
		return
	}
	c := m.heldUp[len(m.heldUp)-1]
	m.heldUp = m.heldUp[:len(m.heldUp)-1]
	switch err := m.send(c).Err(); {
	case slices.ContainsFunc(m.acts, func(a act) bool { return a.time > c.Began }):
		m.check(heldUpIsVoid, errors.Is(err, ErrLate))
	case errors.Is(err, store.ErrNotFound):
		m.check(untagSees, m.changes == 0 && len(m.awaited()) == 0)
	default:
		m.check(oneOrder, err == nil)
		m.point(act{place: m.now(), image: c.Tag.Image.Name, operator: true})
	}
}

// rollBack runs a plain rollback, whose answer may be lost. The next one is then its repeat.
func (m *tagModel) rollBack() {
	outcome := m.send(m.begin(Command{Tag: &Tagging{Tag: "latest", Back: true, Answers: true}}))
	if outcome.Err() != nil {
		return
	}
	image := outcome.Tagged[0].Image.Name
	m.check(backOnce, !m.lostBack || image == m.at && len(m.awaited()) == 0)
	m.lostBack = m.lostBack || image != m.at
	m.point(act{place: m.now(), image: image, operator: true, onlyVoids: image == m.at})
	if m.random.IntN(2) == 0 {
		m.lostBack = false
		m.send(m.begin(Command{Answered: "latest"}))
	}
}

func (m *tagModel) compare() {
	image, _ := m.LookUp("latest")
	m.check(oneOrder, image.Name == m.at)
	m.check(onlyRealMoves, image.Name != m.at || len(m.Inventory().Tags["latest"]) == m.changes)
	removed := m.Try(m.begin(Command{Retire: &Retention{KeepLast: 1, Newest: m.Summary().Seq}}))[0].Retired.Removed
	m.check(gcSeesPromise, !slices.ContainsFunc(m.awaited(), func(p *modelPublish) bool { return slices.Contains(removed, p.image) }))
}

// playTags stops at the first step that breaks a rule.
func playTags(t *testing.T, seed uint64, format int) *tagModel {
	m := &tagModel{farm: newFarm(t), random: rand.New(rand.NewPCG(seed, 0)), bound: map[string]uint64{}, broken: map[string]bool{}}
	m.state.Format = format
	m.beginPublish()
	steps := []func(){m.beginPublish, m.beginPublish, m.endPublish, m.endPublish, m.operate, m.deliver, m.rollBack, m.restart}
	for step := 0; step < 40 && len(m.broken) == 0; step++ {
		steps[m.random.IntN(len(steps))]()
		m.compare()
	}
	return m
}

const tagSeeds = 1000

func TestDelayedRepeatedAndPromisedMovesHaveOneOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(tagSeeds) {
		if m := playTags(t, seed, Format); len(m.broken) > 0 {
			t.Fatalf("seed %d breaks %v, and the tag should be at %q:\n%s", seed, sortedKeys(m.broken), m.at, strings.Join(m.story, "\n"))
		}
	}
}

// A farm that has yet to be upgraded applies the rules of 0.5.0.
func TestTheModelOfTagsFindsEachFaultOfTheOlderRules(t *testing.T) {
	t.Parallel()
	unbroken := []string{oneOrder, heldUpIsVoid, onlyRealMoves, gcSeesPromise, untagSees, backOnce}
	for seed := uint64(0); seed < tagSeeds && len(unbroken) > 0; seed++ {
		broken := playTags(t, seed, 0).broken
		unbroken = slices.DeleteFunc(unbroken, func(rule string) bool { return broken[rule] })
	}
	if len(unbroken) > 0 {
		t.Errorf("no seed breaks %q", unbroken)
	}
}

func TestAnImageNamedNoneNeedsItsDigestInACondition(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc1"))
	f.do(binding(NoImage, "latest"))
	move := moveIf("rc1", NoImage)
	f.expectFinalRefusal(f.begin(move), "digest")
	move.Tag.If.Digest = recordOf(NoImage).Digest.String()
	f.do(move)
	f.expectTag("latest", "rc1")
}
