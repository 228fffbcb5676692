package nodeapi

import (
	"strings"
	"testing"
	"time"
)

func TestArgumentsShowWhetherAGuestWaits(t *testing.T) {
	disk := Disk{VM: "vm", Socket: "/n/a.sock", VhostUser: "/n/a.vblk", Disks: []NamedDisk{{Name: "data", Socket: "/n/a.so01"}}}
	const data = ` {"export":"data","reconnect-delay":600}`
	for arguments, want := range map[string]struct{ directly, throughLinks bool }{
		"path=/n/a.sock,reconnect-delay=600":                   {directly: true},
		"path=/n/a.sock,reconnect-delay=600,reconnect-delay=1": {},
		"path=/link,export=vm,reconnect-delay=600" + data:      {throughLinks: true},
		"path=/link,export=vm,reconnect-delay=1" + data:        {},
		"path=/link,export=vm2,reconnect-delay=600" + data:     {},
		"nbd+unix:///vm?socket=/link" + data:                   {},
	} {
		words := strings.Fields(arguments)
		if disk.IsAwaitedBy(words, time.Minute) != want.directly || disk.IsAwaitedThroughLinksBy(words, disk.Socket, time.Minute) != want.throughLinks {
			t.Errorf("%s: want %+v", arguments, want)
		}
	}
	if !disk.IsAwaitedThroughLinksBy(nil, disk.VhostUser, time.Minute) {
		t.Error("a vhost-user client does not count as waiting")
	}
}
