package check

import (
	"math"
	"slices"
	"time"
)

const (
	readDeadline = 2 * time.Second
	readTimeout  = 10 * time.Minute
	never        = time.Duration(math.MaxInt64)
)

// change is a write or a zeroing.
type change struct {
	*Op
	number int
	// From done, a read must see this change or a later one, until lost: the power loss that found it unflushed.
	done, lost time.Duration
}

// contents treats each sector as a register. A read may return any change that began before the
// read ended, unless another change surely came between the two.
func (c *checker) contents(d *Disk) {
	bySector := map[int][]*change{}
	for _, w := range c.changes(d) {
		for sector := w.First; sector < w.First+w.Count; sector++ {
			bySector[sector] = append(bySector[sector], w)
		}
	}
	for i := range d.Ops {
		if read := &d.Ops[i]; read.Kind == Read && read.Error == "" {
			c.Judged["reads"]++
			if read.Committed {
				c.Judged["reads of committed disks"]++
			} else if read.Kept {
				c.Judged["reads of kept disks"]++
			}
			c.read(d, read, bySector)
		}
	}
}

func (c *checker) changes(d *Disk) (all []*change) {
	for i := range d.Ops {
		op := &d.Ops[i]
		if op.Kind != Write && op.Kind != Zero || op.Kept {
			continue
		}
		if op.BesideFile && op.Error != "" && !op.Broken { // it was refused, so no read may show it
			continue
		}
		w := &change{Op: op, number: i, done: never, lost: never}
		all = append(all, w)
		if op.Error != "" { // it may or may not have landed
			continue
		}
		w.done = op.End
		c.Judged["writes"]++
		if loss := c.nextPowerLoss(d.Host, op.Start); loss <= d.Ops[len(d.Ops)-1].End {
			flush := slices.IndexFunc(d.Ops[i:], func(f Op) bool { return f.Kind == Flush && f.Error == "" && op.End < f.Start && f.End < loss })
			switch {
			case op.FUA:
				c.Judged["FUA writes that met a power loss"]++
			case flush < 0:
				w.lost = loss
			case d.Ops[i+flush].Connection != op.Connection:
				c.Judged["writes flushed on another connection that met a power loss"]++
				fallthrough
			default:
				c.Judged["flushed writes that met a power loss"]++
			}
		}
	}
	return all
}

func (c *checker) nextPowerLoss(host string, after time.Duration) time.Duration {
	next := never
	for _, l := range c.Lives {
		if l.PowerLost && l.Host == host && l.End > after {
			next = min(next, l.End)
		}
	}
	return next
}

func (c *checker) read(d *Disk, read *Op, bySector map[int][]*change) {
	sector := read.First
	for _, run := range read.Got {
		for range run.Count {
			if promise, why, over := judge(read, run.Content, bySector[sector]); promise != "" {
				c.violate(promise, "%s on %s, read at %v: sector %d holds %s: %+v%s", d.VM, d.Host, read.Span, sector, why, run.Content, over)
				return
			}
			sector++
		}
	}
	if sector != read.First+read.Count {
		c.violate(RightBytes, "%s on %s, read at %v: %d sectors came for %d", d.VM, d.Host, read.Span, sector-read.First, read.Count)
	}
}

// judge returns the promise that one sector of a read breaks, if any.
func judge(read *Op, got Content, changes []*change) (promise Promise, why, over string) {
	var latest *change // of those that the read must not miss, the last to begin
	for _, w := range changes {
		if w.done < read.Start && read.End < w.lost && (latest == nil || w.Start > latest.Start) {
			latest = w
		}
	}
	once := got.Image // the sector did hold this at some time
	for _, w := range changes {
		if w.Start < read.End && (w.Kind == Zero && got.Zeros || got.Written && got.Write == w.number) {
			once = true
			if latest == nil || w.End >= latest.Start {
				return "", "", ""
			}
		}
	}
	switch {
	case got.Image && latest == nil:
		return "", "", ""
	case once:
		return KeptWrites, "old data", ", in spite of the " + latest.Kind.String() + " at " + latest.String()
	case got.Foreign:
		return PrivateWrites, "another guest's write", ""
	default:
		return RightBytes, "neither the image nor a write of its own", ""
	}
}

// service checks that requests succeed, and reads in time. A failure is excused by the end of the guest's own node,
// by ten minutes without origins, by a full disk, or by a limit that the guest has written at least half of. A kept disk must refuse every write,
// and so must the sockets of a disk that is mounted as a file.
func (c *checker) service(d *Disk) {
	var written int64
	neighbours, waiting := c.greedySpans(d.Host), c.waitsForPublisher(d.Host)
	for _, op := range d.Ops {
		faults := c.faultsIn(op.Span)
		if op.Kind == Write {
			written += int64(op.Count) * 512
		}
		switch {
		case op.Broken && c.nodeEnded(d.Host, Span{op.Dialled, op.End}):
			c.Judged["requests cut off by a restart"]++
		case op.Kept && op.Kind == Write && !op.Broken:
			c.Judged["writes to kept disks"]++
			if op.Error == "" {
				c.violate(KeptWrites, "%s on %s: the kept disk took the write at %v", d.VM, d.Host, op.Span)
			}
		case op.BesideFile && (op.Kind == Write || op.Kind == Zero) && !op.Broken:
			c.Judged["writes to the sockets of mounted disks"]++
			if op.Error == "" {
				c.violate(KeptWrites, "%s on %s: a socket took the %v at %v, although the disk's file is its only writer", d.VM, d.Host, op.Kind, op.Span)
			}
		case op.Full && (op.Kind == Write || op.Kind == Zero) && d.Limit > 0 && written >= d.Limit/2:
			c.Judged["writes refused at a limit"]++
		case (op.Full || op.Virtio && op.Error != "" && !op.Broken) && (op.Kind == Write || op.Kind == Zero) && c.full(op.Span, d.Host):
			c.Judged["writes refused on a full disk"]++
		case op.Kind == Read && op.Error != "" && !op.Broken && c.timedOut(d.Host, op.Span):
			c.Judged["reads that failed after ten minutes without origins"]++
		case op.Error != "":
			promise := KeptWrites
			if op.Kind == Read {
				promise = TimelyReads
			}
			c.violate(promise, "%s on %s: the %v at %v failed: %s; faults: %v", d.VM, d.Host, op.Kind, op.Span, op.Error, faults)
		case op.Kind != Read:
		case d.Greedy:
			c.Judged["greedy reads"]++
		case d.Early || !c.hasDeadline(d.Host, op.Span):
			c.Judged["reads with no deadline"]++
		default:
			if slices.ContainsFunc(neighbours, func(s Span) bool { return s.overlaps(op.Span) }) {
				c.Judged["reads with a deadline, beside a greedy guest"]++
			}
			if slices.ContainsFunc(faults, func(f Fault) bool { return op.Start-f.Start > time.Minute }) {
				c.Judged["reads with a deadline, over a minute into a fault"]++
			}
			if slices.ContainsFunc(waiting, op.overlaps) {
				c.Judged["reads with a deadline, beside reads that wait for a publisher"]++
			}
			if len(during(c.Burdens, op.Span)) > 0 {
				c.Judged["reads with a deadline, under a burden"]++
			}
			if len(faults) > 0 {
				c.Judged["reads with a deadline, during a fault"]++
			}
			c.Slowest = max(c.Slowest, op.took())
			if op.took() > readDeadline {
				c.violate(TimelyReads, "%s on %s: the read at %v was late; faults then or just before: %v; burdens: %v",
					d.VM, d.Host, op.Span, c.faultsIn(Span{op.Start - 5*time.Second, op.End}), during(c.Burdens, op.Span))
			}
		}
	}
}

// stood reports whether a disk surely existed throughout a span.
func (d *Disk) stood(s Span) bool {
	return d.Attached.End < s.Start && slices.ContainsFunc(d.Ops, func(op Op) bool { return op.Start > s.End && op.Kind != Connect && !op.Broken })
}

// greedySpans returns when greedy guests were reading on a host.
func (c *checker) greedySpans(host string) (spans []Span) {
	for _, d := range c.Disks {
		if d.Greedy && d.Host == host && len(d.Ops) > 0 {
			spans = append(spans, Span{d.Ops[0].Start, d.Ops[len(d.Ops)-1].End})
		}
	}
	return spans
}

// waitsForPublisher returns the reads of early images on a host that took longer than any other read may.
func (c *checker) waitsForPublisher(host string) (spans []Span) {
	for _, d := range c.Disks {
		if !d.Early || d.Host != host {
			continue
		}
		for _, op := range d.Ops {
			if op.took() > readDeadline {
				spans = append(spans, op.Span)
			}
		}
	}
	return spans
}

// timedOut reports whether a read waited for ten minutes, and one fault kept its host from every origin for nearly
// all of it. The slack is for a link that is dialled again only some seconds after the fault. A crawl excuses nothing.
func (c *checker) timedOut(host string, read Span) bool {
	const slack = 10 * time.Second
	return read.took() >= readTimeout && slices.ContainsFunc(c.faultsIn(read), func(f Fault) bool {
		return f.Kind != "crawl" && c.isolated([]Fault{f}, host) && min(f.End, read.End)-max(f.Start, read.Start) >= readTimeout-slack
	})
}

// hasDeadline reports whether the farm was healthy at every moment until a read was due. Faults that
// only follow one another do not add up, and one that begins when the read is already late excuses nothing.
func (c *checker) hasDeadline(host string, read Span) bool {
	return !slices.ContainsFunc(c.faultsIn(Span{read.Start, min(read.End, read.Start+readDeadline)}), func(f Fault) bool {
		moment := max(f.Start, read.Start)
		atOnce := c.faultsIn(Span{moment, moment})
		return c.isolated(atOnce, host) || 10*failed(atOnce, c.Hosts...) > len(c.Hosts)
	})
}

// nodeEnded reports whether a fault may have ended one of a host's processes during a span.
func (c *checker) nodeEnded(host string, s Span) bool {
	return slices.ContainsFunc(c.faultsIn(s), func(f Fault) bool {
		return slices.Contains(f.Machines, host) && slices.ContainsFunc(c.Lives, func(l *Life) bool {
			return l.Host == host && s.Start < l.End && f.overlaps(Span{l.End, l.End})
		})
	})
}
