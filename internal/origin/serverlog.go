package origin

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/lazy"
)

// serverLog receives net/http's complaints. A wrong key deserves a warning, though not one for
// each of a thousand hosts' retries; port probes and dropped connections deserve none.
type serverLog struct {
	log      *slog.Logger
	ring     *keys.Ring
	rate     rate.Sometimes
	wrongKey *health.Lately
}

// callerIn finds the IP address in one of net/http's complaints.
var callerIn = lazy.Regexp(`\d+(\.\d+){3}|\[[^ ]+\]`)

func newServerLog(to *slog.Logger, ring *keys.Ring, wrongKey *health.Lately) *log.Logger {
	return log.New(&serverLog{log: to, ring: ring, wrongKey: wrongKey, rate: rate.Sometimes{Interval: 10 * time.Second}}, "", 0)
}

func (s *serverLog) Write(line []byte) (int, error) {
	text := s.ring.Explain(errors.New(strings.TrimSpace(string(line)))).Error()
	switch {
	case strings.Contains(text, keys.ErrWrongKey.Error()):
		s.wrongKey.Note(fmt.Errorf("a caller at %s has the wrong key", cmp.Or(callerIn().FindString(string(line)), "an unknown address")))
		s.rate.Do(func() { s.log.Warn("a handshake failed", "err", text) })
	case strings.Contains(text, "panic"):
		s.log.Error(text)
	default:
		s.log.Debug(text)
	}
	return len(line), nil
}
