package node

import (
	"fmt"
	"time"

	"swarmboot/internal/node/nodeapi"
)

// model is one VM name on a host, as the table in docs/hosts.md describes it. It shares no code with package life.
type model struct {
	disk      modelDisk
	found     modelDisk // before the job resumed it
	draining  bool
	tenancies int
	knows     [actors]int // the tenancy that each actor was last given
}

type modelDisk struct {
	phase         phase
	tenancy       int
	user          int
	job           int // an actor, in the phase running
	keepOnFailure bool
	pending       bool // the job has yet to say that it has started
	modelTTL
	further   int // disks beside the first
	content   contents
	client    bool
	untouched bool     // by any writer since it ceased to be kept
	whenKept  modelTTL // its time to live until then
	retimed   bool     // a resume has changed that
	wrote     bool     // a client has, in this tenancy
	used      bool     // by a client, since it was made or resumed
}

// contents has the last write to each of a VM's disks, or 0.
type contents [3]byte

type modelTTL struct {
	ttl       time.Duration
	ttlChosen bool
	ttlSet    bool
}

type phase string

const (
	absent   phase = ""
	attached phase = "attached"
	running  phase = "running"
	kept     phase = "kept"

	actors = 4
)

// users holds each actor's user: root, two jobs of one user, and another user.
var users = [actors]int{0, 500_001, 500_001, 500_002}

func (d modelDisk) closedTo(actor int) bool {
	return d.phase != absent && users[actor] != 0 && users[actor] != d.user
}

func (m model) attach(actor int, a nodeapi.Attach, hostTTL time.Duration) (model, nodeapi.Code) {
	d := m.disk
	fresh := a.Fresh || d.phase == absent
	wasKept := !fresh && (d.phase == kept || d.unclaimed())
	takesOver := d.phase == kept || d.phase == attached && a.UntilExit
	switch {
	case d.closedTo(actor):
		return m, nodeapi.Forbidden
	case d.phase == absent && a.Resume:
		return m, nodeapi.NoDisk
	case m.draining && (fresh || d.phase == kept):
		return m, nodeapi.Draining
	case d.phase == running && d.job != actor:
		return m, nodeapi.InUse
	case !fresh && len(a.Disks) != d.further && (!a.Resume || len(a.Disks) > 0):
		return m, nodeapi.Conflict
	case !fresh && d.phase == running && a.KeepOnFailure && !d.keepOnFailure:
		return m, nodeapi.Conflict
	case !fresh && !a.Resume && d.phase == kept:
		return m, nodeapi.Kept
	case !fresh && !a.Resume && d.content != contents{}:
		return m, nodeapi.Written
	case !fresh && !a.Resume && takesOver:
		return m, nodeapi.Conflict
	case (fresh || takesOver) && d.client:
		return m, nodeapi.InUse
	}
	if fresh {
		d = modelDisk{user: users[actor], further: len(a.Disks)}
	}
	if fresh || takesOver {
		if d.unclaimed() {
			d = m.keepAgain().disk
			d.lengthenTTL(m.disk.modelTTL)
		}
		m.found = d
		if d.phase == kept {
			d.untouched, d.used, d.whenKept = true, false, d.modelTTL
		}
		d.phase = attached
		if a.UntilExit {
			d.phase, d.job, d.keepOnFailure, d.pending = running, actor, a.KeepOnFailure, a.Pending
		}
	}
	m.tenancies++
	d.tenancy, d.wrote = m.tenancies, false
	d.setTTL(a.Lifetime)
	d.retimed = d.retimed || wasKept && d.modelTTL != d.whenKept
	if fresh && !d.ttlSet && hostTTL != 0 {
		d.ttl, d.ttlSet = hostTTL, true
	}
	m.disk, m.knows[actor] = d, d.tenancy
	return m, ""
}

func (d *modelDisk) setTTL(l nodeapi.Lifetime) {
	if l.TTLSeconds != nil {
		d.ttl, d.ttlSet, d.ttlChosen = time.Duration(*l.TTLSeconds*1e9), true, true
	} else if l.DefaultTTLSeconds != nil && !d.ttlChosen {
		offered := time.Duration(*l.DefaultTTLSeconds * 1e9)
		if !d.ttlSet || offered == 0 || d.ttl != 0 && offered > d.ttl {
			d.ttl, d.ttlSet = offered, true
		}
	}
}

func (d *modelDisk) lengthenTTL(to modelTTL) {
	if d.ttl != 0 && (to.ttl == 0 || to.ttl > d.ttl) {
		d.modelTTL = to
	}
}

func (m model) detach(actor int, r nodeapi.Detach) (model, nodeapi.Code) {
	d := m.disk
	ownJob := d.phase == running && d.job == actor
	switch missing := d.phase == absent || r.ID != "" && m.knows[actor] != d.tenancy; {
	case !missing && d.closedTo(actor):
		return m, nodeapi.Forbidden
	case missing && r.Keep:
		return m, nodeapi.NoDisk
	case missing, r.Outcome != "" && !ownJob, d.phase == kept && !r.Keep && !r.Discard:
		return m, ""
	case r.Outcome != "":
		return m.jobEnds(actor, r.Outcome), ""
	case d.phase == kept && r.Keep:
		m.disk.setTTL(r.Lifetime)
		return m, ""
	case !r.Force && (d.client || d.phase == running && !ownJob && !r.Keep):
		return m, nodeapi.InUse
	case r.Keep:
		m = m.asLeft()
		if d.unclaimed() {
			m.disk.lengthenTTL(d.whenKept)
		}
		m.disk.setTTL(r.Lifetime)
		if was := d.whenKept; r.ID != "" && d.retimed && was.ttlSet && !was.ttlChosen && was.ttl == m.disk.ttl {
			m.disk.modelTTL = was // such a keep undoes the resume
		}
		return m.leave(true), ""
	case !r.Discard && d.unclaimed():
		return m.keepAgain(), ""
	default:
		return m.asLeft().leave(!r.Discard && d.phase == running && m.found.phase != absent), ""
	}
}

func (d modelDisk) unclaimed() bool { return d.phase == attached && d.untouched }

func (m model) keepAgain() model {
	m.disk.modelTTL = m.disk.whenKept
	return m.leave(true)
}

func (m model) start(actor int) (model, nodeapi.Code) {
	if m.disk.phase != running || m.disk.job != actor {
		return m, nodeapi.NoDisk
	}
	m.disk.pending = false
	return m, ""
}

func (m model) jobVanishes(actor int) model {
	if m.disk.pending {
		return m.jobEnds(actor, nodeapi.JobNotStarted)
	}
	return m.jobEnds(actor, nodeapi.JobFailed)
}

func (m model) jobEnds(actor int, outcome nodeapi.Outcome) model {
	keptForFailure := m.disk.keepOnFailure && outcome != nodeapi.JobPassed
	switch d := m.disk; {
	case d.phase != running || d.job != actor:
		return m
	case outcome == nodeapi.JobNotStarted && m.found.phase != absent, m.found.phase == attached && !d.wrote && !keptForFailure:
		m.disk = m.found
		if outcome != nodeapi.JobNotStarted {
			m.disk.lengthenTTL(modelTTL{d.ttl, m.found.ttlChosen, m.found.ttlSet})
		}
		m.disk.untouched, m.disk.used = d.untouched, d.used
		m.disk.content, m.disk.client = d.content, d.client && m.found.phase == attached
		return m
	default:
		return m.asLeft().leave(m.found.phase != absent || keptForFailure)
	}
}

// asLeft gives a disk at least the life that it had before a job that has written nothing.
func (m model) asLeft() model {
	if m.disk.phase == running && m.found.phase != absent && !m.disk.wrote {
		before := m.found.modelTTL
		if m.found.phase == attached && !before.ttlChosen && m.disk.content != (contents{}) {
			before.ttl = 0
		}
		m.disk.lengthenTTL(before)
	}
	return m
}

func (m model) leave(keep bool) model {
	m.disk.phase, m.disk.client, m.disk.retimed = kept, false, false
	if !keep {
		m.disk = modelDisk{}
	}
	return m
}

// later is the model once any time to live of under a second has run out.
func (m model) later() model {
	switch d := m.disk; {
	case d.phase == running || d.client || d.ttl == 0 || d.ttl >= time.Second:
	case !d.ttlChosen && d.phase != kept && d.used:
	case d.unclaimed():
		return m.keepAgain().later()
	default:
		m.disk = modelDisk{}
	}
	return m
}

// view is what can be seen of a disk from outside.
type view struct {
	phase   phase
	job     int // an actor, or -1
	ttl     time.Duration
	further int
	content contents
	client  bool
	known   [actors]bool // its ID is the one that the actor was last given
}

func (m model) view() view {
	d := m.disk
	v := view{phase: d.phase, job: -1, ttl: d.ttl, further: d.further, content: d.content, client: d.client}
	if d.phase == running {
		v.job = d.job
	}
	for actor, tenancy := range m.knows {
		v.known[actor] = d.phase != absent && tenancy == d.tenancy
	}
	return v
}

func (v view) String() string {
	return fmt.Sprintf("{%q job:%d ttl:%v further:%d content:%d client:%v known:%v}", v.phase, v.job, v.ttl, v.further, v.content, v.client, v.known)
}
