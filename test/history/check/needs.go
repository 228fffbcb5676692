package check

import "slices"

// A Need is a time for which something other than a host's disk depended on an image.
type Need struct {
	Span
	Image, By string
	Failure   string // why it did not get the image's bytes in the end, or ""
}

// needs checks that no gc took the name or the data of an image that was needed, and that whatever needed it succeeded.
func (c *checker) needs() {
	for _, need := range c.Needs {
		if need.Failure != "" {
			c.violate(KeptImages, "%s needed %s at %v, and failed: %s", need.By, need.Image, need.Span, need.Failure)
		}
		for _, gc := range c.Commands {
			if gc.Verb != "gc" || gc.Start < need.Start || gc.End > need.End {
				continue
			}
			c.Judged["needs that met a gc"]++
			if slices.Contains(gc.Removed, need.Image) || slices.Contains(gc.Freed, need.Image) {
				c.violate(KeptImages, "gc at %v removed or freed %s under %s", gc.Span, need.Image, need.By)
			}
		}
	}
}
