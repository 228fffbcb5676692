//go:build !race

package member_test

import (
	"cmp"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// moveConditionally is a pipeline that reads the tag, works for a while, and then moves the tag from there or undoes its last move.
// Half of them lose the answer, and run the command again under a new ID, perhaps while the first is still on its way.
func (n *names) moveConditionally() {
	n.lookUp(n.anyOrigin(), tagName, func(seen store.Record) {
		from := catalog.Ref{Name: cmp.Or(seen.Name, catalog.NoImage)}
		tagging := oneOf(n.farm,
			catalog.Tagging{Tag: tagName, Image: catalog.Ref{Name: n.recentName()}, If: from},
			catalog.Tagging{Tag: tagName, Back: true, If: from},
			catalog.Tagging{Tag: tagName, Back: true})
		for range 1 + n.rand.IntN(2) {
			n.after(oneOf(n.farm, 0, 20*ms, 700*ms), func() {
				if m := n.anyOrigin(); m.process != nil {
					n.change(m, catalog.Command{Tag: &tagging}, func() {})
				}
			})
		}
	})
}

// watchConditional returns the check of what an entry does to a member's catalogue, if it is a conditional move or an undoing.
// It thus sees the commands whose answers are lost too. The register check shows that the moves' order agrees with real time.
func (n *names) watchConditional(c *catalog.Catalog, entry []byte) (judge func(result []byte)) {
	id := catalog.IDOf(entry)
	if id == "" {
		return func([]byte) {}
	}
	command := catalog.Decode(entry)
	t := command.Tag
	if t == nil || !t.Back && t.If.Name == "" {
		return func([]byte) {}
	}
	_, sentAgain := c.Decided(id)
	before := c.Inventory().Tags[tagName]
	return func(result []byte) {
		outcome, after := outcomeOf(result), c.Inventory().Tags[tagName]
		met := t.If.Name == "" || t.If.Name == cmp.Or(before.Image(), catalog.NoImage)
		switch moved := len(after) > len(before); {
		case moved && (sentAgain || !met || outcome.Refusal != nil):
			n.fail("wrong: %s has moved the tag from %s", entry, before.Image())
		case moved && t.Back:
			n.checkUndoing(command, before, after.Image())
		case moved:
			n.counts["conditions met"]++
		case sentAgain:
		case outcome.Refusal != nil && !met:
			n.counts["conditions failed"]++
		case outcome.Refusal != nil:
		case outcome.Tagged[0].Image.Name != after.Image() || !t.Back && t.Image.Name != after.Image():
			n.fail("wrong: %s has succeeded, and the tag is at %s", entry, after.Image())
		default:
			n.counts["repeats recognised"]++
		}
	}
}

// checkUndoing works the target out backwards, unlike the catalogue: each undoing cancels the nearest move before it that stands.
func (n *names) checkUndoing(command catalog.Command, before catalog.Tag, got string) {
	n.counts["moves undone"]++
	if last := before[len(before)-1]; last.Back && command.Tag.If.Name == "" || last.Decision > command.Began {
		n.fail("wrong: command %s has undone a second move, or one that it had not seen", command.ID)
	}
	changes := slices.CompactFunc(slices.Clone(before), func(a, b catalog.Move) bool { return a.Image == b.Image })
	want, toCancel := "", 1
	for i := len(changes) - 1; i >= 0 && want == ""; i-- {
		switch {
		case changes[i].Back:
			toCancel++
		case toCancel > 0:
			toCancel--
		default:
			want = changes[i].Image
		}
	}
	if got != want || got == "" {
		n.fail("wrong: the tag went back to %q, not %q, after %v", got, want, before)
	}
}
