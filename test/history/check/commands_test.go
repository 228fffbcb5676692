package check

import (
	"slices"
	"testing"
	"time"
)

// inTurn gives commands one after another, each for a second, from the tenth second on. Those that have a span keep it.
func inTurn(commands ...Command) Record {
	commands = slices.Concat([]Command{publish("a", "A"), publish("b", "B"), publish("c", "C"), move("a", "")}, commands)
	for i := range commands {
		if start := time.Duration(2 + 2*i); commands[i].Span == (Span{}) {
			commands[i].Span = at(start, start+1)
		}
	}
	return Record{Commands: commands}
}

func publish(name, content string) Command {
	return Command{Verb: "publish", Name: name, Content: content, Digest: content, Copies: 2}
}

func move(name, was string) Command { return Command{Verb: "tag", Name: name, Tag: "t", Was: was} }
func tagIs(name string) Command     { return Command{Verb: "attach", Host: "h0", Tag: "t", Got: name} }
func find(name string) Command      { return Command{Verb: "attach", Host: "h0", Name: name, Got: name} }
func remove(name string) Command    { return Command{Verb: "rm", Name: name} }

func (c Command) failing(exit int, text string) Command {
	c.Exit, c.Error, c.Got, c.Digest = exit, text, "", ""
	return c
}

func (c Command) killed() Command {
	c.Signalled, c.Unknown = true, true
	return c.failing(-1, "")
}

func (c Command) interrupted() Command {
	c.Signalled = true
	return c.failing(exitRetry, "")
}

func (c Command) with(change func(*Command)) Command {
	change(&c)
	return c
}

func TestNamesAndTagsAreLinearizable(t *testing.T) {
	slowly := func(c *Command) { c.Span = at(9, 30) }
	stayed := func(name, content string) Command {
		return publish(name, content).with(func(c *Command) { c.Tag, c.Stayed, c.Span = "t", true, at(10, 15) })
	}
	unsure := func(c *Command) { c.StaleOK, c.Unsure = true, true }
	for _, c := range []struct {
		name   string
		breaks Promise
		Record
	}{
		{"a tag's new image", "", inTurn(move("b", "a"), tagIs("b"))},
		{"a tag's old image", FixedNames, inTurn(move("b", "a"), tagIs("a"))},
		{"a tag given unconfirmed", FixedNames, inTurn(tagIs("a").with(unsure))},
		{"a tag not found", FixedNames, inTurn(tagIs("").failing(1, notFound))},
		{"a deleted tag not found", "", inTurn(Command{Verb: "untag", Tag: "t", Was: "a"}, tagIs("").failing(1, notFound))},
		{"reads beside a move", "", inTurn(move("b", "a").with(slowly), tagIs("a"), tagIs("b"))},
		{"reads that go back beside a move", FixedNames, inTurn(move("b", "a").with(slowly), tagIs("b"), tagIs("a"))},
		{"a move that missed the last", FixedNames, inTurn(move("b", "a"), move("c", "a"))},
		{"a killed move that is never made", "", inTurn(move("b", "").killed(), tagIs("a"), move("c", "a"))},
		{"a killed move that is made late", "", inTurn(move("b", "").killed(), tagIs("a"), tagIs("b"))},
		{"a killed move that is undone", FixedNames, inTurn(move("b", "").killed(), tagIs("b"), tagIs("a"))},
		{"a killed move that overtakes a later one", FixedNames, inTurn(move("b", "").killed(), move("c", "a"), tagIs("b"))},
		{"a publish whose tag has moved on", "", inTurn(stayed("d", "D"), tagIs("d"), move("b", "d"), tagIs("b"))},
		{"a publish whose tag has stayed", "", inTurn(stayed("d", "D"), tagIs("a"), move("b", "a"), tagIs("b"))},
		{"a publish that denies its move", FixedNames, inTurn(stayed("d", "D"), tagIs("d"))},
		{"the same, with a move after it has ended", FixedNames, inTurn(stayed("d", "D"), tagIs("d"), tagIs("d"), move("b", "d"))},
		{"a repeat that moves its tag for a while", FixedNames, inTurn(stayed("c", "C"), tagIs("c"), move("b", "c"))},
		{"a refused move that is made", FixedNames, inTurn(move("b", "").failing(1, tagged), tagIs("b"))},
		{"an interrupted move that is made, and did not say that it might be", FixedNames, inTurn(move("b", "").interrupted(), tagIs("b"))},
		{"a tag whose image is said to be removed", FixedNames, inTurn(tagIs("").failing(1, wasRemoved))},
		{"an rm that a tag stops", "", inTurn(remove("a").failing(1, "has the tag t: "+tagged))},
		{"an rm that a tag's old move stops", FixedNames, inTurn(move("b", "a"), remove("a").failing(1, "has the tag t: "+tagged))},
		{"a tag on a removed name", FixedNames, inTurn(remove("b"), move("b", "a"))},

		{"a confirmed name not found", FixedNames, inTurn(find("a").failing(1, notFound))},
		{"a removed name not found", FixedNames, inTurn(remove("b"), find("b").failing(1, notFound))},
		{"a killed publish that is made late", "", inTurn(publish("d", "D").killed(), find("d").failing(1, notFound), find("d"))},
		{"a killed publish that is undone", FixedNames, inTurn(publish("d", "D").killed(), find("d"), find("d").failing(1, notFound))},
		{"a killed publish that loses its name", "", inTurn(publish("d", "D").killed(), publish("d", "E"))},
		{"a killed publish that wins its name", "", inTurn(publish("d", "D").killed(), publish("d", "E").failing(1, taken), publish("d", "D"))},
		{"a name that is taken by nobody", FixedNames, inTurn(publish("d", "E").failing(1, taken))},
		{"a name that is taken by its own bytes", FixedNames, inTurn(publish("a", "A").failing(1, taken))},
		{"other bytes that give another digest", "", inTurn(publish("a", "E").failing(1, differs))},
		{"the same bytes that give another digest", FixedNames, inTurn(publish("a", "A").failing(1, differs))},
		{"a failed publish that is made", FixedNames, inTurn(publish("d", "D").interrupted(), find("d").with(unsure))},
		{"a killed rm that is made late", "", inTurn(remove("b").killed(), find("b"), find("b").failing(1, wasRemoved))},
		{"a killed rm that is undone", FixedNames, inTurn(remove("b").killed(), find("b").failing(1, wasRemoved), find("b"))},
		{"a refused rm that is made", FixedNames, inTurn(remove("b").failing(1, tagged), find("b").failing(1, wasRemoved))},
		{"a removed name that comes back unconfirmed", "", inTurn(remove("b"), find("b").with(unsure))},
		{"the same without --stale-ok", FixedNames, inTurn(remove("b"), find("b").with(func(c *Command) { c.Unsure = true }))},
		{"a live name given unconfirmed without --stale-ok", FixedNames, inTurn(find("b").with(func(c *Command) { c.Unsure = true }))},
	} {
		expect(t, c.name, c.breaks, c.Record)
	}
}

func TestCommandsAreOwedAnAnswer(t *testing.T) {
	oneOrigin := func(c *Command) { c.OneOrigin, c.Copies = true, 1 }
	staleOK := func(c *Command) { c.StaleOK = true }
	for _, c := range []struct {
		name    string
		command Command
		down    []string
		pair    bool
		owed    bool
	}{
		{name: "a name that may be stale, from the last origin", command: find("a").with(staleOK), down: []string{"o0", "w0"}, owed: true},
		{name: "a name that may be stale, with no origin", command: find("a").with(staleOK), down: []string{"o0", "o1"}},
		{name: "a name, on a failed host", command: find("a"), down: []string{"h0"}},
		{name: "a free name, with an origin down", command: find("z"), down: []string{"o0"}, owed: true},
		{name: "a killed publisher's name, with an origin down", command: find("cut"), down: []string{"o0"}},
		{name: "a free name, with the witness down", command: find("z"), down: []string{"w0"}, owed: true},
		{name: "a name that only one origin has", command: find("scarce"), down: []string{"o0"}},
		{name: "a name, from the last origin", command: find("a"), down: []string{"o0", "w0"}},
		{name: "a name, with an origin down", command: find("a"), down: []string{"o0"}, owed: true},
		{name: "a name, from half of a pair", command: find("a"), down: []string{"o0"}, pair: true, owed: true},
		{name: "a tag, with an origin down", command: tagIs("a"), down: []string{"o0"}, owed: true},
		{name: "a tag, from half of a pair", command: tagIs("a"), down: []string{"o0"}, pair: true, owed: true},
		{name: "a move, with an origin down", command: move("b", "a"), down: []string{"o0"}, owed: true},
		{name: "a move, in half of a pair", command: move("b", "a"), down: []string{"o0"}, pair: true},
		{name: "an rm, with no majority", command: remove("c"), down: []string{"o0", "w0"}},
		{name: "a publish to one origin", command: publish("d", "D").with(oneOrigin), down: []string{"o1"}, owed: true},
		{name: "a publish to both, with one down", command: publish("d", "D"), down: []string{"o1"}},
		{name: "a publish to both, with the witness down", command: publish("d", "D"), down: []string{"w0"}, owed: true},
	} {
		r := inTurn(publish("scarce", "S").with(oneOrigin), publish("cut", "K").killed(), c.command.failing(exitRetry, ""))
		if r.Faults = down(at(11, 20), c.down...); !c.pair {
			r.Witnesses = []string{"w0"}
		}
		expect(t, c.name, map[bool]Promise{true: KeptImages}[c.owed], r)
	}
}
