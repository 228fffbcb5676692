package catalog

import "fmt"

// The stories below are too rare by chance. Other tasks and faults go on during them.

func (s *sim) race() {
	s.spawn(s.publish)
	s.publish()
}

// cleanUp removes and collects an image at once, with attaches and perhaps a power cut at each stage.
func (s *sim) cleanUp() {
	n, h := s.names[len(s.names)-1], pick(&s.world, s.hosts)
	attach := func() { s.attachOn(h, n.name) }
	speak := func() {
		for _, h := range s.hosts {
			s.checkInAt(h, pick(&s.world, s.origins))
		}
	}
	remove := func() { s.spawn(s.collect); s.removeName(n) }
	for _, stage := range []func(){speak, attach, remove, speak, s.collect, s.collect} {
		switch stage(); s.IntN(8) {
		case 0:
			s.spawn(attach)
		case 3, 4:
			h.folder.vms = nil
		case 1:
			s.note("%s restarts", h.name)
			h.crash()
			s.boot(h)
			if record, err := h.Recall(n.name); err == nil && s.history(n.name).freed && h.folder.late[n.name] == nil && h.folder.twinned == 0 {
				s.violate("%s would attach %s from memory, after it was freed", h.name, record.Name)
			}
		case 2:
			s.note("the origins restart, and %s is cut off", h.name)
			for _, o := range s.origins {
				o.crash()
				s.start(o)
				s.cuts[[2]string{h.name, o.addr}] = true
			}
			s.spawn(attach)
		}
	}
}

// split has the operator work on each side of a partition.
func (s *sim) split() {
	if !s.lone {
		return
	}
	s.newName()
	n := s.names[len(s.names)-1]
	for _, o := range s.origins {
		s.confine(o, desk)
		s.publishAs(n, 1)
		for range s.IntN(3) {
			s.moveTag(1)
		}
		s.attach()
	}
	clear(s.cuts)
	s.chores()
	s.attach()
}

// restore brings back a disk from before some changes, where nobody can reach another.
func (s *sim) restore() {
	o := pick(&s.world, s.origins)
	if s.unsettled() {
		return
	}
	backup := o.disk.afterPowerLoss()
	if s.IntN(8) == 0 {
		_ = backup.files.Remove("/" + mainFile)
	}
	n := s.recentName()
	s.removeName(n)
	s.moveTag(0)
	s.checkIn()
	s.loseDisk(o, backup)
	s.confine(o, desk, "host0", "host1", "host2")
	s.attachOn(pick(&s.world, s.hosts), n.name)
	s.attachOn(pick(&s.world, s.hosts), theTag)
	s.publishAs(n, s.least())
	clear(s.cuts)
}

// clone copies a host's disk. The original attaches an image, and then the copy starts, in its stead or beside it.
func (s *sim) clone() {
	h, machine, n := pick(&s.world, s.hosts), pick(&s.world, s.hosts), s.names[len(s.names)-1]
	s.boot(h)
	addr := pick(&s.world, []string{h.addr, fmt.Sprint("copy:", s.now)})
	copied := s.copyDisk(h, addr == h.addr, s.IntN(3) > 0)
	if s.IntN(2) == 0 {
		h.crash()
		s.boot(h)
	}
	s.attachOn(h, n.name)
	if s.IntN(2) == 0 {
		s.checkInAt(h, pick(&s.world, s.origins))
	}
	s.note("%s starts the copy at %s", machine.name, addr)
	machine.crash()
	machine.folder, machine.spare, machine.addr = copied, machine.folder, addr
	for range s.IntN(2) * (trailRuns + 2) { // where no origin hears it
		s.boot(machine)
		machine.crash()
	}
	s.boot(machine)
	s.checkInAt(machine, pick(&s.world, s.origins))
	s.removeName(n)
	for _, h := range s.hosts {
		s.checkInAt(h, pick(&s.world, s.origins))
	}
	s.collect()
}

// replaceAll removes an image under a VM, and then replaces one origin after the other, each as soon as the check allows.
func (s *sim) replaceAll() {
	n := s.names[len(s.names)-1]
	s.attachOn(pick(&s.world, s.hosts), n.name)
	if s.IntN(2) == 0 {
		s.removeName(n)
	}
	for _, o := range s.origins {
		for try := 0; try < 4 && !s.replace(o); try++ {
			s.chores()
		}
	}
}
