package check

import "slices"

// Build is a run under --commit whose command exited with 0, or a plain commit, while every origin was sound.
type Build struct {
	VM        string
	Disks     []*Disk // all of its VM's; each is also among the record's
	Cancelled bool    // run got TERM before it could begin to commit
	Rewound   bool    // its disk was replaced by a copy that lacks a flushed write
	Exit      int
	Published bool // the origins had its name afterwards
	Kept      bool // its node had its disk afterwards
}

// build checks that a job's disk is published if and only if its guests were never let down, and is otherwise kept.
func (c *checker) build(b *Build) {
	letDown := b.Rewound || slices.ContainsFunc(b.Disks, func(d *Disk) bool {
		return slices.ContainsFunc(d.Ops, func(op Op) bool { return op.Error != "" && !op.Kept })
	})
	if letDown {
		c.Judged["builds whose guest was let down"]++
	} else if b.Published {
		c.Judged["builds that were published"]++
	}
	wrong := ""
	switch {
	case b.Published && letDown:
		wrong = "published a disk that had failed its guest"
	case b.Published && b.Cancelled:
		wrong = "published its disk after a cancel"
	case b.Published != (b.Exit == exitDone):
		wrong = "misled its caller about the image"
	case b.Published:
	case !b.Kept:
		wrong = "neither published nor kept its disk"
	case !letDown && !b.Cancelled:
		wrong = "did not publish a sound disk"
	}
	if wrong != "" {
		c.violate(KeptWrites, "%s: the command %s, and exited with %d", b.VM, wrong, b.Exit)
	}
}
