package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
)

var samples = []Message{
	{Kind: Hello, Size: Version, Addr: "host:7400"},
	{Kind: Hello, Size: Version, Site: "a-site-with-a-name-of-full-width"},
	{Kind: Hello, Size: Version, Site: "east"},
	{Kind: Ask, Name: piece.Name{1}, Size: 99, Urgency: piece.Bulk, Mode: Insist, Rank: 7, Guest: 1<<31 + 5, Time: time.Second},
	{Kind: Piece, Name: piece.Name{2}, Data: []byte("bytes"), Time: time.Second, Origin: time.Millisecond},
	{Kind: Have, Keys: []uint64{1, 1 << 63}},
	{Kind: Pong},
	{Kind: Ask, Name: piece.Name{3}, Guest: 4, Stripe: 1<<31 + 7},
}

func encode(m *Message) []byte { return append(Append(nil, m), m.Data...) }

func decode(frame []byte) (m Message, err error) {
	err = (&Decoder{From: bytes.NewReader(frame)}).Read(&m)
	return m, err
}

func TestRoundTrip(t *testing.T) {
	for _, want := range samples {
		if got, err := decode(encode(&want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestMalformedFramesAreRefusedFromTheHeader(t *testing.T) {
	for _, m := range []Message{
		{Kind: 0}, {Kind: Mark + 1}, {Kind: Ask, Urgency: piece.Idle + 1}, {Kind: Ask, Mode: Insist + 1},
		{Kind: Ask, Size: piece.MaxStored + 1}, {Kind: Ping, Addr: "x"}, {Kind: Have, Addr: "odd"},
		{Kind: Piece, Data: make([]byte, piece.MaxStored+1)}, {Kind: Have, Keys: make([]uint64, MaxKeys+1)},
	} {
		if _, err := decode(encode(&m)[:HeaderSize]); !errors.Is(err, ErrMalformed) {
			t.Errorf("kind %d with a tail of %d: got %v", m.Kind, m.TailSize(), err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples {
		f.Add(encode(&m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := decode(frame); err == nil {
			if again, err := decode(encode(&m)); err != nil || !reflect.DeepEqual(again, m) {
				t.Errorf("%+v came back as %+v, %v", m, again, err)
			}
		}
	})
}
