package guest

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"

	"swarmboot/internal/lab/trace"
)

// A journal lets a guest outlive its own process. After its header it has a byte for each event
// that changed the model; the trace supplies the rest.
const (
	journalHeader = "swarmboot-lab-journal/1\n"

	succeeded = '+' // the trace's next write or flush
	failed    = '-' // the same
	powerLost = 'P'
	readWrong = 'X'
)

// Resume has the guest keep a journal, and takes up an earlier one as after a power loss.
// It returns what is left to replay, which begins by reading back the writes so far.
func (g *Guest) Resume(journal *os.File, t trace.Trace) (trace.Trace, error) {
	events, err := io.ReadAll(io.LimitReader(journal, 4*int64(len(t))+1<<20))
	if err != nil {
		return nil, err
	}
	g.journal = journal
	if len(events) == 0 {
		_, err := journal.WriteString(journalHeader)
		return t, err
	}
	t, err = g.recall(append(events, powerLost), t)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", journal.Name(), err)
	}
	g.result.Resumed = true
	g.log(powerLost)
	return append(g.model.written(), t...), nil
}

func (g *Guest) recall(events []byte, t trace.Trace) (trace.Trace, error) {
	events, ok := bytes.CutPrefix(events, []byte(journalHeader))
	if !ok {
		return nil, fmt.Errorf("it does not begin with %q", journalHeader)
	}
	for _, event := range events {
		next := slices.IndexFunc(t, func(op trace.Op) bool { return op.Kind != trace.Read })
		writes := next >= 0 && t[next].Kind == trace.Write
		switch {
		case event == readWrong:
			g.result.WrongBytes++
			g.result.FirstWrong = "before the power loss"
		case event == powerLost:
			if writes { // it may have been under way, and will be repeated with the same bytes
				g.model.wrote(g.model.compose(make([]byte, t[next].Length), t[next].Offset), false)
				g.model.writes--
			}
			g.model.lostPower()
			g.result.Reconnects++
		case next < 0 || event != succeeded && event != failed:
			return nil, fmt.Errorf("the event %q does not fit the guest's trace", event)
		default:
			if writes {
				g.model.wrote(g.model.compose(make([]byte, t[next].Length), t[next].Offset), event == succeeded)
			} else if event == succeeded {
				g.model.flushed()
			}
			t = t[next+1:]
			if event == failed {
				g.result.FailedWrites++
			}
		}
	}
	return t, nil
}

// log needs g.mu once the guest is running.
func (g *Guest) log(event byte) {
	if g.journal == nil {
		return
	}
	if _, err := g.journal.Write([]byte{event}); err != nil {
		g.result.FailedWrites, g.result.LastError = g.result.FailedWrites+1, err.Error()
	}
}
