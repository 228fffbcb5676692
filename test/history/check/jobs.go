package check

import (
	"strings"
	"time"
)

const (
	// reportTimeout is how long run waits at its end for a node that is down.
	reportTimeout = 15 * time.Second
	// forAGuest is in the reason of a job that fails for a guest which the node lists.
	forAGuest = "its command exited while the disk was in use by"
	// sweepSlack is how late a sound node may be in ending a disk: a second, and the rest for a busy machine.
	sweepSlack = 10 * time.Second
)

// Job is one run of a command, and what then became of its disk.
type Job struct {
	Host, VM      string
	KeepOnFailure bool
	WasKept       bool // it resumed a kept disk
	TTL           time.Duration

	Passed    bool // the command was told to exit with 0, and got no signal
	GuestLeft bool // its guest had the disk open until run had exited
	// LastDial is when its guest last began a connection that was served. The guest's process outlives the job.
	LastDial  time.Duration
	PowerLost bool // so it may have been killed at any time
	Ending    Span // from the first moment at which it may have ended, until run had exited
	Exit      int
	Said      string     // by run, on its standard error
	Sightings []Sighting // in order
}

// Sighting is what a node said of a job's disk.
type Sighting struct {
	Span
	State   State
	LastUse Span // the disk's last connection since the job ended, if any
}

// State is a stage of a disk's life.
type State string

// The states.
const (
	Held State = "held"
	Kept State = "kept"
	Gone State = "gone"
)

// verdict checks run's exit code, and returns whether the job has passed. A command that exits with 0 passes unless it leaves a guest on
// the disk. A node that has ended under a guest takes it for one that will reconnect, and one that stays away can give no verdict.
func (c *checker) verdict(j *Job) (passed bool) {
	if j.GuestLeft {
		c.Judged["jobs that left a guest"]++
	}
	passed = j.Passed && !j.GuestLeft
	switch {
	case j.PowerLost, (j.Exit == exitDone) == passed:
	case j.Exit == exitRefused && strings.Contains(j.Said, forAGuest) && c.nodeEnded(j.Host, Span{j.LastDial, j.Ending.End}):
		return false
	case j.Exit == exitRetry && j.Ending.took() >= reportTimeout && failed(c.faultsIn(j.Ending), j.Host) > 0:
		return false
	default:
		c.violate(KeptWrites, "%s on %s: run exited with %d at %v; a guest was left: %v; it said %q", j.VM, j.Host, j.Exit, j.Ending, j.GuestLeft, j.Said)
	}
	return passed
}

// job checks that a disk lasts as long as its job, is kept if and only if it should be, and expires neither early nor late.
func (c *checker) job(j *Job) {
	passed := c.verdict(j)
	mustKeep := j.WasKept || j.KeepOnFailure && !passed
	mayKeep := mustKeep || j.KeepOnFailure && (j.PowerLost || j.Ending.took() >= reportTimeout)
	for _, s := range j.Sightings {
		used := j.Ending.Start
		if c.nextPowerLoss(j.Host, s.LastUse.Start) > s.End { // a use is not noted durably
			used = max(used, s.LastUse.Start)
		}
		due := j.Ending.End
		if s.State == Kept {
			due = max(due, s.LastUse.End) + j.TTL
		}
		wrong := ""
		switch {
		case s.End < j.Ending.Start:
			c.Judged["disks of running jobs"]++
			if s.State != Held {
				wrong = "while its job ran"
			}
		case s.State == Kept && !mayKeep:
			wrong = "although nobody asked for that"
		case s.State == Gone && mustKeep:
			c.Judged["kept disks that expired"]++
			if s.End < used+j.TTL {
				wrong = "before its time"
			}
		case s.State == Gone:
			c.Judged["disks that ended with their jobs"]++
		case s.Start > due+sweepSlack && failed(c.faultsIn(Span{j.Ending.Start, s.End}), j.Host) == 0:
			wrong = "long after its time"
		}
		if wrong != "" {
			c.violate(KeptWrites, "%s on %s: at %v the disk was %s, %s; the job ended at %v with %d", j.VM, j.Host, s.Span, s.State, wrong, j.Ending, j.Exit)
			return
		}
	}
}
