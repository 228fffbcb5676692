package check

import (
	"fmt"
	"slices"
	"time"
)

// Promise names a section of docs/promises.md.
type Promise string

// The promises.
const (
	RightBytes    Promise = "1 (right bytes)"
	HonestAdverts Promise = "2 (honest advertisements)"
	PrivateWrites Promise = "3 (private writes)"
	TimelyReads   Promise = "4 (timely reads)"
	KeptWrites    Promise = "5 (kept writes)"
	KeptImages    Promise = "6 (kept images)"
	FixedNames    Promise = "7 (fixed names and fresh tags)"
	FlatUsage     Promise = "8 (flat memory and descriptors)"
)

// maxExamples bounds the violations described for each promise.
const maxExamples = 12

// Verdict is the result of a check.
type Verdict struct {
	Violations map[Promise][]string
	// Judged counts the cases that each rule was applied to, so that an empty run cannot pass for a good one.
	Judged map[string]int
	// Slowest is the longest of the reads that had a deadline.
	Slowest time.Duration
}

type checker struct {
	*Record
	Verdict
	byName map[string]*name
}

// Check applies every rule.
func Check(r *Record) Verdict {
	c := &checker{Record: r, Verdict: Verdict{Violations: map[Promise][]string{}, Judged: map[string]int{}}}
	for _, d := range r.Disks {
		c.contents(d)
		c.service(d)
	}
	for _, j := range r.Jobs {
		c.job(j)
	}
	for _, b := range r.Builds {
		c.build(b)
	}
	for _, a := range r.Accounts {
		c.account(a)
	}
	for _, got := range r.Copies {
		c.copied(got)
	}
	c.peers()
	c.revokedKeys()
	c.usage()
	for _, c.Record = range r.histories() {
		c.byName = c.outlines()
		c.names()
		c.tags()
		c.images()
		c.needs()
		c.availability()
	}
	return c.Verdict
}

func (c *checker) violate(p Promise, format string, args ...any) {
	if len(c.Violations[p]) < maxExamples {
		c.Violations[p] = append(c.Violations[p], fmt.Sprintf(format, args...))
	}
}

func (s Span) String() string { return fmt.Sprintf("%.3f-%.3f s", s.Start.Seconds(), s.End.Seconds()) }

func (f Fault) String() string { return fmt.Sprint(f.Kind, " ", f.Machines, " at ", f.Span) }

// faultsIn returns the faults that were active at some point of a span.
func (c *checker) faultsIn(s Span) []Fault { return during(c.Faults, s) }

// full reports whether any of the machines had a full disk in a span, or had just had one.
func (c *checker) full(s Span, machines ...string) bool {
	const noticed = 100 * time.Millisecond // a node measures its room every 50 ms
	return slices.ContainsFunc(during(c.Burdens, Span{s.Start - noticed, s.End}), func(f Fault) bool {
		return f.Kind == FullDisk && failed([]Fault{f}, machines...) > 0
	})
}

func during(faults []Fault, s Span) (active []Fault) {
	for _, f := range faults {
		if f.overlaps(s) {
			active = append(active, f)
		}
	}
	return active
}

// failed counts the machines that any of the faults struck.
func failed(faults []Fault, machines ...string) (n int) {
	for _, m := range machines {
		if slices.ContainsFunc(faults, func(f Fault) bool { return slices.Contains(f.Machines, m) }) {
			n++
		}
	}
	return n
}

// isolated reports whether the faults struck a host, or every origin.
func (c *checker) isolated(faults []Fault, host string) bool {
	return failed(faults, host) > 0 || failed(faults, c.Origins...) == len(c.Origins)
}

// usage compares the last quarter of each process's samples with the second, by which time it is warm. If a process
// works in bursts, its memory at rest is also compared with the second quarter's lulls, which tells a leak from more bursts.
func (c *checker) usage() {
	const growth, spareBytes, spareDescriptors = 1.2, 8 << 20, 8
	for machine, samples := range c.Usage {
		quarter := len(samples) / 4
		if quarter == 0 {
			continue
		}
		c.Judged["processes watched"]++
		early, late := Median(samples[quarter:2*quarter]), Median(samples[3*quarter:])
		lull := quantile(samples[quarter:2*quarter], 0.25).RSS
		if rested := c.Rested[machine]; float64(rested) > growth*float64(lull)+spareBytes {
			c.violate(FlatUsage, "%s rests at %d bytes, and once needed only %d", machine, rested, lull)
		}
		if rested := c.RestedFiles[machine]; float64(rested) > growth*float64(early.Descriptors)+spareDescriptors {
			c.violate(FlatUsage, "%s rests with %d descriptors, and needed only %d beside its packs under load", machine, rested, early.Descriptors)
		}
		if float64(late.RSS) > growth*float64(early.RSS)+spareBytes ||
			float64(late.Descriptors) > growth*float64(early.Descriptors)+spareDescriptors {
			c.violate(FlatUsage, "%s grew from %+v to %+v", machine, early, late)
		}
	}
}

// Median takes each field's median.
func Median(samples []Usage) Usage { return quantile(samples, 0.5) }

func quantile(samples []Usage, share float64) Usage {
	rss, descriptors := make([]int64, len(samples)), make([]int, len(samples))
	for i, s := range samples {
		rss[i], descriptors[i] = s.RSS, s.Descriptors
	}
	slices.Sort(rss)
	slices.Sort(descriptors)
	at := int(share * float64(len(samples)))
	return Usage{rss[at], descriptors[at]}
}
