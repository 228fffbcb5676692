package cli

import (
	"testing"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
)

func TestOnlyTheClientThatWasCutOffCanComeBack(t *testing.T) {
	with := func(pid, connections int) *nodeapi.Disk {
		return &nodeapi.Disk{Processes: []clients.Client{{PID: pid, Connections: connections}}}
	}
	for name, c := range map[string]struct {
		before, after *nodeapi.Disk
		back          bool
	}{
		"it reconnects":      {with(1, 1), with(1, 1), true},
		"it is still away":   {with(1, 1), with(1, 0), false},
		"another comes":      {with(1, 1), with(2, 1), false},
		"it had not started": {nil, with(2, 1), true},
	} {
		l := &troubleLog{disk: c.before}
		l.nodeWent.Store(true)
		l.noteBreak()
		l.see(c.after)
		if l.noteReturn(); l.unheard == c.back {
			t.Errorf("%s: the guest counts as back: %v", name, !l.unheard)
		}
	}
}
