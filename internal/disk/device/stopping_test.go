package device

import (
	"context"
	"testing"
)

// lateContext ends before the contexts that derive from it, as any does for a moment.
type lateContext struct{ context.Context }

func (lateContext) Value(any) any                { return nil }
func (lateContext) AfterFunc(func()) func() bool { return func() bool { return true } }

type emptyDisk struct{ Disk }

func (emptyDisk) Size() int64 { return 0 }

// A front end answers a failed request with an error unless the session's context has ended.
func TestARequestThatTheServersEndCutsShortFindsItsSessionEnded(t *testing.T) {
	for waitingFor, size := range map[string]int{"a place among the requests": 1, "memory": OwnBytes} {
		serving, stop := context.WithCancel(t.Context())
		s := New(Config{Disk: emptyDisk{}}).newSession(lateContext{serving})
		for free := true; free; {
			free = s.TryReserve(size) != nil
		}
		go stop()
		if _, err := s.Reserve(size); err == nil || s.Context().Err() == nil {
			t.Errorf("waiting for %s gave %v, and the context has %v", waitingFor, err, s.Context().Err())
		}
	}
}
