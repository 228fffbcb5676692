package diskfile

import (
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

// N3566: a write that is answered before its drop has begun can lose a later store to a mapping.
// N3567: and direct reads, which lock no page, must not keep a writer from its answer.
func TestOnlyAReadOfThePagesThatAreBeingDroppedExplainsTheDroppersWait(t *testing.T) {
	notices, toDropper := io.Pipe()
	done, fromDropper := io.Pipe()
	d := &dropper{process: exec.CommandContext(t.Context(), "sleep", "infinity"), notices: toDropper, done: done}
	must.Pass(t, d.process.Start())
	t.Cleanup(func() { _ = d.process.Wait() }) // it is killed
	var p pages
	p.dropper.Store(d)
	go p.drop(span{8192, 4096})
	must.Get(io.ReadFull(notices, newDropNotice(span{})))
	defer func() { must.Get(fromDropper.Write([]byte{0})) }()
	w := newWaiting()
	for !p.dropperWaitsForWriter(w.reads) {
		time.Sleep(time.Millisecond)
	}
	for _, c := range []struct {
		read     fuse.ReadIn
		explains bool
	}{
		{fuse.ReadIn{Offset: 8192, Size: 4096}, true},
		{fuse.ReadIn{Offset: 8192, Size: 4096, ReadFlags: fuse.READ_LOCKOWNER}, false},
		{fuse.ReadIn{Size: 4096}, false},
	} {
		c.read.Opcode = opRead
		w.begin(&c.read.InHeader, span{}, readBy(&c.read.InHeader))
		var explains bool
		if p.dropperWaitsForWriter(func(s span) bool { explains = w.reads(s); return explains }) && explains || explains != c.explains {
			t.Errorf("whether %+v explains it is %v", c.read, explains)
		}
	}
}

// N4000: a dropper that was slow to start passed for another process, so the writer was answered before the drop.
func TestADropperHasItsNameOnceItIsStarted(t *testing.T) {
	device := must.Get(os.OpenFile(os.DevNull, os.O_WRONLY, 0))
	defer device.Close()
	d := must.Get(startDropper(device))
	defer func() { _, _ = d.process.Process.Kill(), d.process.Wait() }()
	if name := must.Get(process.Stat(d.process.Process.Pid)).Comm; name != dropperName {
		t.Errorf("it is called %s", name)
	}
}
