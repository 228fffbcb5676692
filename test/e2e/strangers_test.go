package e2e

import (
	"net"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

func TestUnfinishedHandshakesTakeLittleMemory(t *testing.T) {
	t.Parallel()
	const strangers, length = 2000, 65000
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1, NodeFlags: []string{"--memory=128MiB"}}).up()
	var hello []byte
	for part := range slices.Chunk(append([]byte{1, 0, length >> 8, length & 0xff}, make([]byte, length-1000)...), 16<<10) {
		hello = append(append(hello, 0x16, 3, 1, byte(len(part)>>8), byte(len(part))), part...)
	}
	for _, m := range o.All() {
		for range strangers {
			conn := must.Get(net.Dial("tcp", m.Addr))
			defer conn.Close()
			must.Pass(t, conn.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
			_, _ = conn.Write(hello) // being turned away is right
		}
		time.Sleep(2 * time.Second)
		if peak := must.Get(m.Usage()).PeakRSS; peak > 128*mib {
			t.Errorf("%s took %d MiB", m.Name, peak/mib)
		}
	}
	o.until("the origin answers again", func() bool { _, err := o.try("images"); return err == nil })
	o.publish("rc", "gen:16MiB")
}
