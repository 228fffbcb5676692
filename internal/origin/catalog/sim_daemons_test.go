package catalog

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"swarmboot/internal/image/store"
)

func (s *sim) attach() {
	s.attachOn(pick(&s.world, s.hosts), pick(&s.world, []string{theTag, s.recentName().name, s.recentName().name}))
}

func (s *sim) attachOn(h *simHost, name string) {
	ledger, f, began := h.Ledger, h.folder, s.now
	if ledger == nil {
		return
	}
	caller := ledger.Statement()
	var answers []Answer
	onRecord := false
	for _, o := range s.origins {
		answer, err := ask(&s.world, h.name, o, func(r *Replica) (Answer, error) {
			answer, err := r.Resolve(name, &caller)
			if err == nil {
				s.checkOffer(o, f, answer, began)
				onRecord = onRecord || f.restarted && !o.away && !o.disk.full && !s.history(answer.Record.Name).doomed
			} else if strings.Contains(err.Error(), "hosts know of") {
				s.judged["refused on a witness's word"]++
			}
			return answer, err
		})
		if err == nil {
			answers = append(answers, answer)
		} else if errors.Is(err, store.ErrRemoved) || errors.Is(err, ErrDisputed) {
			return
		}
	}
	record, err := ledger.Recall(name)
	how, sure := "attached from memory", false
	if len(answers) > 0 {
		how = "attached"
		record, sure, err = Choose(name, answers)
	}
	if s.yield(); err != nil || h.Ledger != ledger || ledger.Take(record) != nil {
		return
	}
	defer ledger.Drop(record.Digest)
	for range 4 { // making a disk takes a while
		s.yield()
	}
	if h.Ledger != ledger {
		return
	}
	s.note("%s %s %s as %s", h.name, how, name, record.Name)
	s.judged[how]++
	f.vms, f.attached[record.Name], f.made[record.Name] = append(f.vms, record), began, s.now
	if onRecord {
		f.heard[record.Name] = began
	}
	if s.IntN(2) == 0 {
		_ = ledger.Save()
	}
	if s.means(record, h.name); name == theTag {
		s.checkTag(record.Name, began, sure)
	} else {
		s.checkName(record, began, sure)
	}
	if before, got := h.got[record.Name]; got && before != record.Digest {
		s.violate("%s got two images as %s", h.name, record.Name)
	}
	if h.got[record.Name] = record.Digest; f.late[record.Name] != nil {
		s.judged["attached through an old disk"]++
	} else if s.history(record.Name).freed && f.twinned == 0 {
		s.violate("%s attached %s after it was freed", h.name, record.Name)
	}
}

func (s *sim) detach() {
	if h := pick(&s.world, s.hosts); h.Ledger != nil {
		s.note("%s detaches", h.name)
		h.folder.vms = h.folder.vms[s.IntN(len(h.folder.vms)+1):]
	}
}

func (s *sim) checkIn() { s.checkInAt(pick(&s.world, s.hosts), pick(&s.world, s.origins)) }

// checkInAt is a short visit: the host speaks, hears of removals, and speaks again.
func (s *sim) checkInAt(h *simHost, o *simOrigin) {
	ledger, diskHangs := h.Ledger, s.IntN(3) == 0
	for range 2 {
		if ledger == nil || h.Ledger != ledger {
			return
		}
		caller, version, hearsay, hasPeers := ledger.Statement(), uint64(0), Hearsay{}, false
		heir := heirOf(ledger)
		f, stated, warns := h.folder, map[string]int{}, h.folder.toldOfPeers
		if slices.Equal(caller.Trail, ledger.Page().Trail) {
			stated = maps.Clone(f.attached)
		}
		doomed, err := ask(&s.world, h.name, o, func(r *Replica) ([]store.Record, error) {
			s.note("%s tells %s that it has released %v", h.name, o.addr, caller.Released)
			if err := cmp.Or(r.Greet(caller, len(s.origins)), r.Admit(caller)); err != nil {
				return nil, err
			}
			version, hearsay, hasPeers = r.Host(caller.ID).Version, r.Hearsay(), len(r.Unmet()) == 0 && r.Origins() > 1
			if warns {
				o.warned = min(o.warned, s.now)
			}
			r.Hear(caller)
			if f.twinned > 0 && !o.away && r.SaveHosts() == nil { // gc does without a forgotten origin
				maps.DeleteFunc(stated, func(name string, _ int) bool { return s.history(name).doomed })
				maps.Copy(f.heard, stated)
			}
			if len(r.bequests([]Heir{heir})) > 0 {
				s.spawn(func() {
					r.Inherit(always, heir)
					if r.Host(heir.Former.ID).Forgotten {
						s.judged["inherited IDs"]++
					}
				})
			}
			_, doomed := r.Held()
			return doomed, nil
		})
		if errors.Is(err, ErrCloned) && h.Ledger == ledger {
			s.note("%s takes a new ID", h.name)
			s.judged["refused as a copy"]++
			if f.twinned == 0 {
				s.violate("%s was taken for a copy", h.name)
			}
			ledger.Renew(caller.ID)
			continue
		} else if err != nil || h.Ledger != ledger {
			return
		}
		ledger.Pass(version)
		ledger.Welcome(hearsay)
		f.toldOfPeers, f.acceptedBy[o.addr] = f.toldOfPeers || hasPeers, true
		if len(f.acceptedBy) == len(s.origins) {
			ledger.Accepted()
		}
		if ledger.Doom(o.addr, doomed); !diskHangs {
			_ = ledger.Save()
		}
	}
}

// chores are an origin's work in the background.
func (s *sim) chores() { s.choresOf(pick(&s.world, s.origins)) }

func (s *sim) choresOf(o *simOrigin) {
	r, from := o.Replica, pick(&s.world, s.origins)
	if r == nil {
		return
	}
	_ = r.Mend()
	for _, addr := range r.Sought() {
		had := r.since(0).Names
		reply, err := r.Sync(always, addr)
		for _, other := range s.origins {
			if err == nil && other.Replica != nil && other.Run == reply.Run && len(other.names.news(had)) > 0 {
				s.violate("%s lacks what %s has just passed on", other.addr, o.addr)
			}
		}
	}
	if o.Replica == r && r.SaveHosts() == nil && len(r.Unmet()) == 0 && r.Origins() == len(s.origins) {
		if o.away {
			s.judged["origins taken back"]++
			s.note("%s is back", o.addr)
		}
		o.behind, o.away, o.retired = false, false, false
	}
	stock, _ := ask(&s.world, o.addr, from, func(r *Replica) ([]store.Record, error) { return slices.Concat(r.Stock()), nil })
	for _, record := range stock {
		if r.Lacks(record) {
			_ = o.shelve(r, record)
		}
	}
}
