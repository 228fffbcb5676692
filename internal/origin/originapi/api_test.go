package originapi

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/test/must"
)

// A restarted origin is sent the whole catalogue in one message.
func TestAFullCatalogueFitsAnExchange(t *testing.T) {
	const entries, forHosts = 260_000, 64 << 20 // see docs/origins.md
	name, now := strings.Repeat("n", 128), time.Date(2100, 1, 1, 1, 1, 1, 123456789, time.UTC)
	record := store.Record{Name: name, Digest: piece.Name{1}, Parent: piece.Name{2}, Size: math.MaxInt64, Published: now, Seq: entries, Commit: true}
	id := strings.Repeat("r", 10) + "-1000000"
	move := catalog.Move{Number: 1_000_000, ID: id, After: []string{id}, Image: name, At: now, Newest: entries}
	for _, entry := range []any{
		map[string]catalog.Name{name: {Seq: entries, Records: []store.Record{record}}},
		map[string]catalog.Tag{name: {move}},
	} {
		if text := must.Get(json.Marshal(entry)); len(text)*entries+forHosts > MaxReply {
			t.Errorf("%d entries of %d bytes do not fit: %s", entries, len(text), text)
		}
	}
}
