package e2e

import (
	"bytes"
	"net"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// serveNames answers every question for an IPv4 address with one address, late.
func serveNames(conn net.PacketConn, address net.IP, delay time.Duration) {
	for {
		query := make([]byte, 512)
		_, from, err := conn.ReadFrom(query)
		if err != nil {
			return
		}
		const header, typeA = 12, 1
		question := query[header : header+bytes.IndexByte(query[header:], 0)+5]
		reply := slices.Concat(query[:2], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question)
		if question[len(question)-3] == typeA {
			reply[7] = 1
			reply = slices.Concat(reply, []byte{0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 1, 0, 4}, address.To4())
		}
		time.AfterFunc(delay, func() { _, _ = conn.WriteTo(reply, from) })
	}
}

// This runs beside no other test, since the end of its thread kills every daemon that the thread has ever started.
func TestSlowDNSDoesNotMakeAHostAdvertiseItsGuestsBridge(t *testing.T) {
	rigtest.NeedRoot(t)
	o := newOperator(t, 1)
	o.write("resolv.conf", []byte("nameserver 127.0.0.1\n"))
	// This thread, which ends with the test, and the programs that it starts are a machine of their own.
	runtime.LockOSThread()
	must.Pass(t, syscall.Unshare(syscall.CLONE_NEWNET|syscall.CLONE_NEWNS))
	must.Pass(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	must.Pass(t, syscall.Mount(o.path("resolv.conf"), "/etc/resolv.conf", "", syscall.MS_BIND, ""))
	tool(t, "ip", "link", "set", "lo", "up")
	for _, device := range [][2]string{{"virbr0", "192.168.122.1/24"}, {"guests", "192.168.123.1/24"}, {"farm", "10.9.0.2/24"}} {
		tool(t, "ip", "link", "add", device[0], "up", "type", "bridge")
		tool(t, "ip", "address", "add", device[1], "dev", device[0])
	}
	names, err := net.ListenPacket("udp4", "127.0.0.1:53")
	must.Pass(t, err)
	defer names.Close()
	go serveNames(names, net.IPv4(10, 9, 0, 1), time.Second)

	o.background("node", "--origins", "origin.example.test:7400", "--key", o.Key, "--data", o.Hosts[0].Data, "--monitor", "off")
	o.until("the node serves", func() bool { _, err := o.try("status"); return err == nil })
	if addr := runJSON[nodeapi.Status](o, "status").Addr; !strings.HasPrefix(addr, "10.9.0.2:") {
		t.Errorf("the host advertises %s", addr)
	}
}
