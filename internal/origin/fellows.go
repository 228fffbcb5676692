package origin

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/raftlog"
)

// memberReports is what the other members have last said of themselves.
type memberReports struct {
	origins           []dashboard.Origin
	witnesses         []dashboard.Witness
	problems, dueKeys []string // the witnesses', and those of its links
	asked             time.Time
}

// askAfter describes another member.
func (o *Origin) askAfter(addr string) dashboard.Origin {
	o.condition.asking.Store(addr, time.Now())
	seq := o.catalog.Summary().Seq // before the receipt, so that whoever has that has these images
	views, err := originclient.Watch[dashboard.View](o.ctx, o.peers.control(addr), originapi.WatchQuery{Brief: true, As: o.catalog.Receipt()})
	if err != nil { // the client calls every member an origin
		return dashboard.Origin{Addr: addr, Health: dashboard.Health{Problems: []string{strings.TrimPrefix(err.Error(), "origin "+addr+": ")}}}
	}
	o.condition.asking.Delete(addr)
	member := views[addr].Origin(addr)
	if member.AllBut != nil {
		member.AllBut.UpTo = seq
	}
	return member
}

// overdue reports whether a member has fallen silent. That shows at once, and is a problem only when the call has failed.
func (o *Origin) overdue(addr string) bool {
	since, owes := o.condition.asking.Load(addr)
	return owes && time.Since(since.(time.Time)) > askPeriod
}

func (o *Origin) askOthers() error {
	heard := memberReports{asked: time.Now()}
	hasLog := o.farm.Status().HasLog // without one, only a member's own answer tells what it is
	addrs, origins := o.otherMembers(), o.otherOrigins()
	members, _ := originclient.AtOnce(addrs, func(addr string) (dashboard.Origin, error) { return o.askAfter(addr), nil })
	for _, addr := range addrs {
		if member := members[addr]; slices.Contains(origins, addr) && !member.IsWitness {
			member.MayBeWitness = !member.Up && !hasLog
			heard.origins = append(heard.origins, member)
			if !member.Up && !o.witness && o.othersReach(addr) { // a witness copies nothing
				heard.problems = append(heard.problems, cutFrom(addr).Error())
			}
		} else if !o.witness { // or two would repeat each other
			witness := dashboard.Witness{Addr: addr, Up: member.Up, Problem: cmp.Or(member.Problems...)}
			if member.Up {
				witness.Problem = cmp.Or(witness.Problem, member.Key.Mismatch(o.peers.ring.Trust()))
			}
			if witness.Problem != "" {
				heard.problems = append(heard.problems, witness.AsProblem())
			}
			heard.witnesses, heard.dueKeys = append(heard.witnesses, witness), append(heard.dueKeys, member.DueKeys...)
		}
	}
	o.condition.others.Store(&heard)
	return nil
}

// Others describes the other origins, as of a moment ago.
func (o *Origin) Others() []dashboard.Origin {
	heard := o.condition.others.Load()
	others := slices.Clone(heard.origins)
	noMajority := errors.Is(o.farm.Status().Problem, raftlog.ErrNoMajority)
	for i, other := range others {
		switch {
		case other.Up && o.overdue(other.Addr):
			others[i] = dashboard.Origin{Addr: other.Addr}
		case time.Since(heard.asked) > 2*askPeriod: // a silent member holds up the next round
			others[i].Works = ""
		case noMajority && other.Works == dashboard.Changes: // it may have said so before the majority was lost
			others[i].Works = ""
		}
	}
	return others
}
