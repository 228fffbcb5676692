package resident

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

func TestALoanThatDoesNotLastLeavesAnEarlierOnesPagesAlone(t *testing.T) {
	withRig(t, 3, 10*perSlab, func(r *rig) {
		var pipe [2]int
		must.Pass(r.t, unix.Pipe(pipe[:]))
		defer unix.Close(pipe[0])
		defer unix.Close(pipe[1])
		first, got := r.refs[0], make([]byte, 16<<10)
		r.read(r.refs[:1])
		early := r.borrow(first)
		pages := unix.Iovec{Base: &early.Plain[0]}
		pages.SetLen(len(got))
		must.Get(unix.Vmsplice(pipe[1], []unix.Iovec{pages}, 0))

		r.read(r.refs[1:]) // crowds the set, while the loan keeps its slab
		late := r.borrow(first)
		early.Return()
		late.Return()
		if !early.Lasting || late.Lasting {
			r.t.Fatalf("the early loan lasts: %t; the late one: %t", early.Lasting, late.Lasting)
		}

		r.read(r.refs[1:])
		must.Get(unix.Read(pipe[0], got))
		if r.Holds(first.Name) || !bytes.HasPrefix(r.stored[first.Name][1:], got) {
			r.t.Fatal("the piece was not evicted, or the pipe's bytes changed")
		}
	})
}
