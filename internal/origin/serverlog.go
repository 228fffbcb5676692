package origin

import (
	"errors"
	"log"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"swarmboot/internal/keys"
)

// serverLog receives net/http's complaints. A wrong key deserves a warning, though not one for
// each of a thousand hosts' retries; port probes and dropped connections deserve none.
type serverLog struct {
	log  *slog.Logger
	ring *keys.Ring
	rate rate.Sometimes
}

func newServerLog(to *slog.Logger, ring *keys.Ring) *log.Logger {
	return log.New(&serverLog{log: to, ring: ring, rate: rate.Sometimes{Interval: 10 * time.Second}}, "", 0)
}

func (s *serverLog) Write(line []byte) (int, error) {
	text := s.ring.Explain(errors.New(strings.TrimSpace(string(line)))).Error()
	switch {
	case strings.Contains(text, keys.ErrWrongKey.Error()):
		s.rate.Do(func() { s.log.Warn("a handshake failed", "error", text) })
	case strings.Contains(text, "panic"):
		s.log.Error(text)
	default:
		s.log.Debug(text)
	}
	return len(line), nil
}
