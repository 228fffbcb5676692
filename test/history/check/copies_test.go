package check

import (
	"maps"
	"slices"
	"testing"
)

func TestACopyHasExactlyThePublishedFiles(t *testing.T) {
	files := func() Files {
		return Files{"": {512, map[int]string{0: "disk"}}, "memory": {99, map[int]string{0: "a", 1: "b"}}, "empty": {}}
	}
	for name, c := range map[string]struct {
		change func(*Copy)
		breaks Promise
	}{
		"whole":             {func(*Copy) {}, ""},
		"partly read":       {func(c *Copy) { delete(c.Files["memory"].Blocks, 0) }, ""},
		"zeros":             {func(c *Copy) { c.Files["memory"].Blocks[1] = Zeros }, RightBytes},
		"shifted":           {func(c *Copy) { c.Files["memory"].Blocks[0] = "b" }, RightBytes},
		"another disk":      {func(c *Copy) { c.Files[""].Blocks[0] = "other" }, RightBytes},
		"padded":            {func(c *Copy) { c.Files["memory"] = File{Size: 512} }, RightBytes},
		"a part is missing": {func(c *Copy) { delete(c.Files, "empty") }, RightBytes},
		"a part too many":   {func(c *Copy) { c.Files["more"] = File{} }, RightBytes},
		"another digest":    {func(c *Copy) { c.Digest = "other" }, FixedNames},
		"failed":            {func(c *Copy) { c.Failure = "no origin has it" }, KeptImages},
		"old and refused":   {func(c *Copy) { *c = Copy{Old: true, Failure: "rc " + hasParts} }, ""},
		"old and served":    {func(c *Copy) { *c = Copy{Old: true} }, RightBytes},
		"old and halfway":   {func(c *Copy) { c.Old, c.Failure = true, hasParts }, RightBytes},
	} {
		got := Copy{Image: "rc", Digest: "d", Files: files()}
		c.change(&got)
		verdict := Check(&Record{Published: map[string]Files{"rc": files()}, Copies: []Copy{got},
			Commands: []Command{{Verb: "publish", Name: "rc", Content: "rc", Digest: "d"}}})
		if broken := append(slices.Collect(maps.Keys(verdict.Violations)), ""); broken[0] != c.breaks || len(broken) > 2 {
			t.Errorf("%s: %v", name, verdict.Violations)
		}
	}
}
