package guest

import (
	"fmt"
	"time"

	"swarmboot/internal/lab/latency"
)

// Result is what happened to one guest.
type Result struct {
	ID       int           `json:"id"`
	Finished bool          `json:"finished"`
	Resumed  bool          `json:"resumed,omitempty"` // from a journal: its host came back
	Start    time.Time     `json:"start"`
	Boot     time.Duration `json:"boot_ns"`   // from Start to the last reply, or to giving up
	Attach   time.Duration `json:"attach_ns"` // from Start to the first open connection
	Think    time.Duration `json:"think_ns"`  // the boot on an infinitely fast disk
	Lag      time.Duration `json:"lag_ns"`    // the part of Boot that is the stand-in's own lateness
	// These add up the waits of the boot's requests. With one read in flight, they and the times above make up Boot.
	Reading  time.Duration `json:"reading_ns"`
	Writing  time.Duration `json:"writing_ns"`
	Flushing time.Duration `json:"flushing_ns"`

	// Reads counts reconnecting as waiting, and an unanswered read for as long as it waited.
	Reads        latency.Histogram `json:"-"`
	BytesRead    int64             `json:"bytes_read"`
	WrongBytes   int64             `json:"wrong_bytes"`
	FailedReads  int               `json:"failed_reads"`
	FailedWrites int               `json:"failed_writes"` // flushes included
	Reconnects   int               `json:"reconnects"`
	FirstWrong   string            `json:"first_wrong,omitempty"`
	LastError    string            `json:"last_error,omitempty"`
}

// Err is nil if the guest finished, with every request answered and right.
func (r Result) Err() error {
	switch {
	case r.WrongBytes > 0:
		return fmt.Errorf("guest %d read %d wrong bytes, the first at %s", r.ID, r.WrongBytes, r.FirstWrong)
	case !r.Finished:
		return fmt.Errorf("guest %d did not finish: %s", r.ID, r.LastError)
	case r.FailedReads+r.FailedWrites > 0:
		return fmt.Errorf("guest %d had %d failed reads and %d failed writes; the last: %s", r.ID, r.FailedReads, r.FailedWrites, r.LastError)
	}
	return nil
}
