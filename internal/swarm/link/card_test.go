package link

import (
	"net"
	"testing"
	"time"

	"swarmboot/test/must"
)

func TestTheKernelCountsWhatIsSent(t *testing.T) {
	conn := must.Get(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer conn.Close()
	before := bytesSent("lo")
	size := must.Get(conn.WriteTo(make([]byte, 1000), conn.LocalAddr()))
	if sent := bytesSent("lo") - before; sent < int64(size) {
		t.Errorf("the card counts %d bytes of %d", sent, size)
	}
}

func TestOnlyTheBytesThatTheCardSentAreCounted(t *testing.T) {
	const table = `Inter-|   Receive                                                |  Transmit
 face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets errs drop fifo colls carrier compressed
  eth0:    1000      10    0    0    0     0          0         0     2000      20    0    0    0     0       0          0
eth0.1:    3000      30    0    0    0     0          0         0     4000      40    0    0    0     0       0          0
`
	if sent := sentColumn(table, "eth0"); sent != 2000 {
		t.Errorf("eth0 sent %d bytes, want 2000", sent)
	}
}

func TestAnOriginsOwnBacklogIsNotTakenForOthersTraffic(t *testing.T) {
	var r rivals
	var sent int64
	card := &networkCard{sent: func() int64 { return sent }}
	r.shared(card, 4*cardSlack, cardSpan)
	for span := time.Duration(2); span <= 3; span++ {
		sent += 2 * cardSlack
		if r.shared(card, 1, span*cardSpan) {
			t.Fatalf("the card counts as shared in span %d", span)
		}
	}
}
