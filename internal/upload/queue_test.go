package upload

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/piece"
	"swarmboot/internal/wire"
)

const size = 128 << 10 // eight fill the first window

func push(l *Link, id byte, urgency piece.Urgency) bool {
	return l.Push(Item{Ref: piece.Ref{Name: piece.Name{id}, Size: size}, Urgency: urgency})
}

func drain(l *Link) (ids []byte) {
	for item, ok := l.Pop(0); ok; item, ok = l.Pop(0) {
		ids = append(ids, item.Ref.Name[0])
	}
	return ids
}

func TestUrgentPiecesGoFirst(t *testing.T) {
	l := New(false).Open(func() {})
	for id, urgency := range []piece.Urgency{piece.Idle, piece.Bulk, piece.Bulk, piece.Bulk, piece.Soon, piece.Demand} {
		push(l, byte(id), urgency)
	}
	l.Apply(&wire.Message{Kind: wire.Promote, Name: piece.Name{3}, Urgency: piece.Demand}, 0)
	l.Apply(&wire.Message{Kind: wire.Cancel, Name: piece.Name{2}}, 0)
	if got, want := drain(l), []byte{5, 3, 4, 1, 0}; !slices.Equal(got, want) {
		t.Errorf("sent %v, want %v", got, want)
	}
}

// full returns a paced queue whose window the link greedy has filled.
func full(t *testing.T) (q *Queue, greedy, other *Link) {
	q = New(true)
	greedy, other = q.Open(func() {}), q.Open(func() {})
	for id := range byte(20) {
		push(greedy, id, piece.Bulk)
	}
	push(other, 100, piece.Bulk)
	if a, b := drain(greedy), drain(other); len(a) != 8 || len(b) != 0 {
		t.Fatalf("the window let %v and %v through", a, b)
	}
	return q, greedy, other
}

func TestWindowNeverHoldsDemandBack(t *testing.T) {
	_, _, other := full(t)
	push(other, 101, piece.Demand)
	if got := drain(other); !slices.Equal(got, []byte{101}) {
		t.Errorf("sent %v", got)
	}
}

func TestRoomGoesToTheOtherLink(t *testing.T) {
	for name, makeRoom := range map[string]func(*Queue, *Link){
		"receipt": func(_ *Queue, l *Link) { l.Apply(&wire.Message{Kind: wire.Got}, time.Millisecond) },
		"unsent":  func(_ *Queue, l *Link) { l.Unsent() },
		"stall":   func(q *Queue, _ *Link) { q.Tick(2 * stallTime) },
		"close":   func(_ *Queue, l *Link) { l.Close() },
	} {
		q, greedy, other := full(t)
		makeRoom(q, greedy)
		if a, b := drain(greedy), drain(other); len(a) != 0 || len(b) != 1 {
			t.Errorf("%s: the links got %v and %v", name, a, b)
		}
	}
}

func TestQueueIsBounded(t *testing.T) {
	l := New(false).Open(func() {})
	for range MaxOpen {
		push(l, 1, piece.Bulk)
	}
	if push(l, 1, piece.Demand) || len(drain(l)) != MaxOpen {
		t.Error("a link must hold exactly MaxOpen requests")
	}
}

func TestQueuePinsBoundedMemory(t *testing.T) {
	l, data := New(false).Open(func() {}), make([]byte, size)
	for range 2 {
		for range 100 {
			l.Push(Item{Data: data})
		}
		pinned := 0
		for item, ok := l.Pop(0); ok; item, ok = l.Pop(0) {
			pinned += len(item.Data)
		}
		if pinned != maxPinned {
			t.Errorf("the queue held %d bytes, want %d", pinned, maxPinned)
		}
	}
}

// A stalled link may recover, fill the window, and stall again; only a Tick can notice that.
func TestTicksGoOnWhileAStalledLinkOwesReceipts(t *testing.T) {
	q, _, _ := full(t)
	if !q.Tick(2 * stallTime) {
		t.Error("Tick asked for no other")
	}
}
