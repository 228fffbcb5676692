package nbd

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/disk/device"
	"swarmboot/test/must"
)

func TestOptionsLeaveTheHandshakeUsable(t *testing.T) {
	w := serve(t, device.Config{Disk: newMemoryDisk(4096)}).greet(t)
	described, matched := []uint32{repInfo, repInfo, repInfo, repAck}, []uint32{repMetaContext, repAck}
	for i, step := range []struct {
		option uint32
		body   []byte
		want   []uint32
	}{
		{5, nil, []uint32{repErrUnsup}},
		{999, []byte("drained"), []uint32{repErrUnsup}},
		{999, make([]byte, maxOption+1), []uint32{repErrTooBig}},
		{optList, nil, []uint32{repServer, repAck}},
		{optList, []byte{0}, []uint32{repErrInvalid}},
		{optInfo, infoRequest(""), described},
		{optGo, infoRequest("other"), []uint32{repErrUnknown}},
		{optGo, []byte{255, 255, 255, 255, 0, 0}, []uint32{repErrInvalid}},
		{optGo, append(infoRequest("vm"), 0), []uint32{repErrInvalid}},
		{optSetMetaContext, metaRequest("vm", allocationContext), []uint32{repErrInvalid}},
		{optStructuredReply, nil, []uint32{repAck}},
		{optListMetaContext, metaRequest("vm"), matched},
		{optListMetaContext, metaRequest("vm", "base:"), matched},
		{optListMetaContext, metaRequest("other"), []uint32{repErrUnknown}},
		{optListMetaContext, metaRequest("vm", "base:")[:12], []uint32{repErrInvalid}},
		{optSetMetaContext, metaRequest("vm", "x:y", allocationContext), matched},
		{optSetMetaContext, metaRequest("vm", "base:"), []uint32{repAck}},
		{optGo, infoRequest("vm"), described},
	} {
		if got := w.option(step.option, step.body); !slices.Equal(got, step.want) {
			t.Fatalf("step %d: got replies %#x, want %#x", i, got, step.want)
		}
	}
	w.put(request{command: cmdBlockStatus, length: 1}.append(nil))
	w.expect(0, EINVAL) // the last choice of contexts was empty
}

func TestExportNamePadsUnlessToldNotTo(t *testing.T) {
	f := serve(t, device.Config{Disk: newMemoryDisk(4096)})
	for flags, length := range map[uint32]int{fixedNewstyle: 134, fixedNewstyle | noZeroes: 10} {
		w := f.connect(t)
		w.put(request{command: cmdFlush, cookie: 7}.append(appendOption(be.AppendUint32(nil, flags), optExportName, []byte("vm"))))
		if size := be.Uint64(w.take(length)); size != 4096 {
			t.Fatalf("size %d", size)
		}
		w.expect(7, 0)
	}
}

func TestBadHandshakesAreLogged(t *testing.T) {
	hello := slices.Clip(be.AppendUint32(nil, fixedNewstyle))
	for cause, input := range map[string][]byte{
		"client flags":       []byte("GET / HTTP/1.1\r\n"),
		"magic number":       append(hello, make([]byte, 16)...),
		"no export is named": appendOption(hello, optExportName, []byte("other")),
		"the limit is":       append(appendOption(hello, optGo, nil)[:16], 255, 255, 255, 255),
	} {
		f := serve(t, device.Config{Disk: newMemoryDisk(4096)})
		w := f.connect(t)
		w.put(input)
		w.expectEnd()
		if log := f.logged(t); !strings.Contains(log, cause) {
			t.Errorf("the log lacks %q: %s", cause, log)
		}
	}
}

type duplex struct {
	io.Reader
	io.Writer
}

func FuzzHandshake(f *testing.F) {
	f.Add(appendOption(appendOption(appendOption(nil, optStructuredReply, nil),
		optSetMetaContext, metaRequest("vm", allocationContext)), optGo, infoRequest("vm")))
	f.Add(appendOption(appendOption(nil, optList, nil), optAbort, nil))
	export := export{name: "vm", size: 512, unwritten: func() bool { return true }}
	f.Fuzz(func(t *testing.T, options []byte) {
		input := bytes.NewReader(append(be.AppendUint32(nil, fixedNewstyle), options...))
		if agreed, _ := negotiate(duplex{input, io.Discard}, export); agreed.allocation && !agreed.structured {
			t.Fatal("block status was agreed without structured replies")
		}
	})
}

func FuzzClientHandshake(f *testing.F) {
	var answers bytes.Buffer
	input := bytes.NewReader(appendOption(be.AppendUint32(nil, fixedNewstyle), optGo, infoRequest("")))
	_, err := negotiate(duplex{input, &answers}, export{size: 512})
	must.Pass(f, err)
	f.Add(answers.Bytes())
	f.Fuzz(func(t *testing.T, answers []byte) {
		if o, err := chooseExport(duplex{bytes.NewReader(answers), io.Discard}, ""); err == nil && (o.size < 0 || o.flags == 0) {
			t.Fatalf("accepted %+v", o)
		}
	})
}

func FuzzURI(f *testing.F) {
	f.Add("vm", "/run/vm.sock")
	f.Add("/a?b#c%", "a b+c&d=e;f%2F")
	f.Fuzz(func(t *testing.T, export, socket string) {
		_, _, _ = ParseURI(export)
		gotExport, gotSocket, err := ParseURI(URI(export, socket))
		if socket != "" && (err != nil || gotExport != export || gotSocket != socket) {
			t.Fatalf("%s came back as %q, %q, %v", URI(export, socket), gotExport, gotSocket, err)
		}
	})
}
