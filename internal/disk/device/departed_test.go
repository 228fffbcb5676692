package device_test

import (
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/lab/guest"
	"swarmboot/test/must"
)

// gatedDisk holds up a write of zeros, and tells of each write's first byte as it lands.
type gatedDisk struct {
	blankDisk
	held, gate chan struct{}
	landed     chan byte
}

func (d gatedDisk) WriteAt(p []byte, _ int64) error {
	if p[0] == 0 {
		close(d.held)
		<-d.gate
	}
	d.landed <- p[0]
	return nil
}

func TestAWriteLandsAfterThoseOfAConnectionThatHasHungUp(t *testing.T) {
	const nbd, vhostUser = "nbd+unix:///?socket=", ""
	for name, c := range map[string]struct {
		old, next      string
		connectedFirst bool
	}{
		"a new connection":    {nbd, nbd, false},
		"a spare connection":  {nbd, nbd, true},
		"over vhost-user":     {nbd, vhostUser, false},
		"after vhost-user":    {vhostUser, nbd, false},
		"a spare front end's": {vhostUser, vhostUser, true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := gatedDisk{held: make(chan struct{}), gate: make(chan struct{}), landed: make(chan byte, 2)}
			d, addresses := device.New(device.Config{Disk: disk}), map[string]string{}
			for prefix, serve := range frontEnds {
				l := listen(t)
				defer serve(l, d).Close()
				addresses[prefix] = prefix + l.Addr().String()
			}
			dial := func(prefix string) guest.Disk { return must.Get(guest.Dial(t.Context(), addresses[prefix])) }
			old, abandoned := dial(c.old), make(chan error)
			var next guest.Disk
			if c.connectedFirst {
				next = dial(c.next)
			}
			go func() { abandoned <- old.WriteAt(make([]byte, 512), 0) }()
			<-disk.held
			old.Close()
			if <-abandoned == nil {
				t.Error("the write was answered before it landed")
			}
			if !c.connectedFirst {
				next = dial(c.next)
			}
			defer next.Close()

			time.AfterFunc(100*time.Millisecond, func() { close(disk.gate) }) // time for the next write to overtake
			must.Pass(t, next.WriteAt(append([]byte{1}, make([]byte, 511)...), 0))
			if <-disk.landed != 0 {
				t.Error("the abandoned write landed after the acknowledged one")
			}
		})
	}
}
