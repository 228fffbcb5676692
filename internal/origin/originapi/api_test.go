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

// A waking member is sent the whole catalogue in one message.
func TestAFullCatalogueFitsAMessage(t *testing.T) {
	const entries, forHosts = 260_000, 64 << 20 // see docs/settings.md
	name, now := strings.Repeat("n", 128), time.Date(2100, 1, 1, 1, 1, 1, 123456789, time.UTC)
	record := store.Record{Name: name, Digest: piece.Name{1}, Parent: piece.Name{2}, Size: math.MaxInt64, Published: now, Seq: entries, Commit: true}
	move := catalog.Move{Number: 1_000_000, Image: name, At: now, Newest: entries, Decision: 1_000_000}
	for _, entry := range []any{
		map[string]catalog.Name{name: {Record: record, Removal: entries, Freed: true}},
		map[string]catalog.Tag{name: {move}},
	} {
		text := must.Get(json.Marshal(entry))
		if size := len(text) * entries; size+forHosts > MaxReply {
			t.Errorf("%d entries take %d bytes, and do not fit: %s", entries, size, text)
		}
	}
}
