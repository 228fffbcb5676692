package sched

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/must"
)

var only = flag.String("only", "", "play only this rule's scenario")

// TestScenarios plays testdata/scenarios, whose language testdata/README.md describes.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if *only != "" && *only != d.CmdArgs[0].Key {
				return d.Expected
			}
			s := newStage()
			for text := range strings.Lines(d.Input) {
				if err := s.do(parse(text)); err != nil {
					d.Fatalf(t, "%q: %v", text, err)
				}
			}
			return s.transcript()
		})
	})
}

const self = "a0"

func roster(addrs ...string) *grid.Grid {
	var members []grid.Member
	for _, addr := range addrs {
		addr, down := strings.CutSuffix(addr, ":down")
		addr, stock, _ := strings.Cut(addr, ":")
		members = append(members, grid.Member{Addr: addr, Rack: addr[:1], Down: down, Stock: grid.Stock(stock)})
	}
	return grid.New(members)
}

// newStage returns host a0 of three racks, once its links are up.
func newStage() *stage {
	s := &stage{
		due: map[time.Duration][]func(){}, actors: map[string]*actor{},
		refs: map[string][]piece.Ref{}, names: map[piece.Name]string{}, stored: map[piece.Name]bool{}, shown: map[string]bool{},
	}
	s.sched = New(Config{Self: self, Origins: []string{"o1", "o2"}, Random: rand.New(rand.NewPCG(1, 1))}, s)
	s.sched.SetGrid(roster(strings.Fields("a0 a1 a2 a3 b1 b2 b3 b4 c1 c2 c3 c4")...))
	for addr := range strings.FieldsSeq("b2 b3 b4 c2 c3 c4") { // as in a large farm, most hosts of other racks are no neighbours
		p := s.sched.peer(addr)
		p.neighbour, p.lastUsed = false, never
	}
	s.sched.rootCredit = -1 << 30
	s.run(time.Second, false)
	s.start, s.sched.window.bytes = s.now, 1<<30
	for word := range strings.FieldsSeq("ask promote cancel complain deliver fail send refuse tell answer status") {
		s.shown[word] = true
	}
	return s
}

// step is one line of a scenario: words, and options with values.
type step struct {
	words   []string
	options map[string]string
}

func parse(text string) step {
	st := step{options: map[string]string{}}
	for word := range strings.FieldsSeq(text) {
		if key, value, ok := strings.Cut(word, "="); ok {
			st.options[key] = value
		} else {
			st.words = append(st.words, word)
		}
	}
	return st
}

func (st step) number(key string, otherwise int) int {
	return must.Get(strconv.Atoi(cmp.Or(st.options[key], fmt.Sprint(otherwise))))
}

func (st step) duration(key, otherwise string) time.Duration {
	return must.Get(time.ParseDuration(cmp.Or(st.options[key], otherwise)))
}

// choice returns which of the names is among the words, or 0.
func (st step) choice(names []string) uint8 {
	return uint8(max(0, slices.IndexFunc(names, func(name string) bool { return slices.Contains(st.words, name) })))
}

// pieces returns those that the words name.
func (s *stage) pieces(st step) (refs []piece.Ref) {
	for _, word := range st.words[1:] {
		refs = append(refs, s.refs[word]...)
	}
	return refs
}

func (s *stage) do(st step) error {
	urgency, refs := piece.Urgency(st.choice(urgencies)), s.pieces(st)
	switch verb, rest := st.words[0], st.words[1:]; verb {
	case "piece":
		return s.define(rest[0], st)
	case "peer":
		for addr := range strings.SplitSeq(rest[0], ",") {
			a := s.actor(addr)
			a.does, a.holder, a.delay, a.takes = rest[1], st.options["holder"], st.duration("delay", "1ms"), st.duration("takes", "0s")
			a.says, a.hops = st.duration("says", "0s"), grid.Rank(st.number("hops", 0))
			a.connect()
		}
	case "root-credit":
		s.sched.rootCredit = lookCost * must.Get(strconv.Atoi(rest[0]))
	case "far":
		s.sched.Received(rest[0], &wire.Message{Kind: wire.Hello, Site: "far"})
	case "roster":
		s.sched.SetGrid(roster(rest...))
	case "config":
		s.sched.config.Timeout, s.sched.config.IdleRate = st.duration("patience", "0s"), int64(st.number("idle-kib", 0))<<10
	case "run", "freeze":
		s.run(must.Get(time.ParseDuration(rest[0])), verb == "freeze")
	case "show", "hide":
		for _, word := range rest {
			s.shown[word] = verb == "show"
		}
	case "restart-transcript":
		s.start, s.lines = s.now, nil
	case "starved":
		s.starvation = must.Get(time.ParseDuration(rest[0]))
	case "budget":
		s.sched.hedgeBudget = hedgeBudget{s.now + time.Duration(maxBudget-must.Get(strconv.Atoi(rest[0])))*budgetRefill}
	case "untried-link":
		s.sched.window = window{bytes: initialWindow}
	case "placed":
		s.sched.RouteByNames()
	case "lossy":
		s.lossy = true
	case "disk":
		s.congested = rest[0] == "congested"
	case "status":
		status := s.sched.Status()
		s.note(piece.Name{}, "status is: suspects %v, %d waiting, backlog %d, %d links", status.Suspects, len(status.Waiting), status.Backlog, status.Links)
	case "prefetch":
		s.sched.Prefetch(uint64(st.number("tag", 0)), refs, urgency)
	case "guess":
		s.sched.Prefetch(piece.Speculative, refs, urgency)
	case "yield":
		s.sched.SetYield(map[string]Yield{"nobody": ToNobody, "guests": ToOwnGuests, "storm": ToStorm, "trickle": Trickle}[rest[0]])
	case "forget":
		s.sched.Forget(uint64(st.number("tag", 0)))
	case "want":
		need := Need{Urgency: urgency, Guest: uint32(st.number("guest", 1)), Since: s.now - st.duration("ago", "0s")}
		for _, ref := range refs {
			s.sched.Want(ref, need, read{s, ref.Name})
		}
	case "abandon":
		for _, ref := range refs {
			s.sched.Abandon(ref.Name, read{s, ref.Name})
		}
	case "store":
		for _, ref := range refs {
			s.stored[ref.Name] = true
		}
	case "from":
		return s.hear(s.actor(rest[0]), rest[1], refs, st)
	default:
		return fmt.Errorf("no such step")
	}
	return nil
}

var kinds = map[string]wire.Kind{
	"ask": wire.Ask, "promote": wire.Promote, "cancel": wire.Cancel, "ping": wire.Ping, "subscribe": wire.Subscribe, "have": wire.Have,
}

// hear gives the scheduler a peer's message, once for each piece.
func (s *stage) hear(a *actor, what string, refs []piece.Ref, st step) error {
	if what == "gone" {
		s.sched.ClientGone(a)
		return nil
	}
	if kinds[what] == 0 {
		return fmt.Errorf("no such message")
	}
	if len(refs) == 0 {
		refs = []piece.Ref{{}}
	}
	for _, ref := range refs {
		m := wire.Message{
			Kind: kinds[what], Name: ref.Name, Size: ref.Size, Stripe: ref.Stripe, Keys: []uint64{ref.Name.Key()},
			Urgency: piece.Urgency(st.choice(urgencies)), Mode: wire.Mode(st.choice(modes)),
			Guest: wire.Guest(st.number("guest", 0)), Rank: grid.Rank(st.number("rank", 255)),
		}
		if m.Kind == wire.Ping {
			m.Rank = grid.Rank(st.number("rank", 1))
		}
		if m.Kind == wire.Have {
			s.sched.Received(a.addr, &m)
		} else {
			s.sched.Requested(a, &m)
		}
	}
	return nil
}

// define finds pieces that have a given route and origin.
func (s *stage) define(name string, st step) error {
	route := strings.FieldsFunc(st.options["route"], func(r rune) bool { return r == ',' })
	origin := slices.Index([]string{"o1", "o2"}, cmp.Or(st.options["origin"], "o1"))
	count := st.number("count", 1)
	for key := uint64(1); key < 1e6; key++ {
		ref := piece.Ref{Size: uint32(st.number("kib", 32)) << 10, Stripe: uint32(st.number("stripe", 0))}
		binary.BigEndian.PutUint64(ref.Name[:], key)
		if _, got := s.sched.view.Route(nil, key); grid.Origin(key, 2) != origin || !slices.Equal(got, route) || s.names[ref.Name] != "" {
			continue
		}
		own := name
		if count > 1 {
			own += fmt.Sprint(len(s.refs[name]) + 1)
			s.refs[own] = []piece.Ref{ref}
		}
		s.names[ref.Name], s.refs[name] = own, append(s.refs[name], ref)
		if len(s.refs[name]) == count {
			return nil
		}
	}
	return fmt.Errorf("too few pieces have that route")
}
