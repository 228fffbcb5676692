package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReaderThatKeepsUpHasEachLineAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		q := New(&out, func(int) { t.Error("a line was dropped") })
		for i := range 100 {
			fmt.Fprintln(q, i)
			if !strings.HasSuffix(out.String(), fmt.Sprintln(i)) {
				t.Fatalf("after line %d the reader has %q", i, out.String())
			}
		}
	})
}

func TestAStalledReaderCostsOneWaitAndLosesOnlyWhatIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, lineBytes = 3000, 1000
		reader, writer := io.Pipe()
		var q *Queue
		q = New(writer, func(n int) { fmt.Fprintln(q, "dropped", n); writer.Close() })
		start := time.Now()
		var want strings.Builder
		for i := range lines {
			fmt.Fprintf(q, "%*d\n", lineBytes-1, i)
			if i < maxBytes/lineBytes {
				fmt.Fprintf(&want, "%*d\n", lineBytes-1, i)
			}
		}
		q.Flush(time.Second)
		if took := time.Since(start); took != lineTimeout+time.Second {
			t.Errorf("writing and flushing took %v", took)
		}
		fmt.Fprintln(&want, "dropped", lines-maxBytes/lineBytes)
		if got, _ := io.ReadAll(reader); string(got) != want.String() {
			t.Errorf("the reader got %d bytes that end %q", len(got), got[max(0, len(got)-40):])
		}
	})
}

type flaky struct{ gone bool }

func (f *flaky) Write(p []byte) (int, error) {
	if f.gone {
		return 0, io.ErrClosedPipe
	}
	return len(p), nil
}

func TestAReaderThatReturnsHearsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out, told := &flaky{gone: true}, 0
		q := New(out, func(n int) { told += n })
		fmt.Fprintln(q, "one")
		fmt.Fprintln(q, "two")
		out.gone = false
		fmt.Fprintln(q, "three")
		synctest.Wait()
		if told != 2 {
			t.Errorf("it was told of %d lines", told)
		}
	})
}
