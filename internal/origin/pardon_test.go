package origin

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/fleet"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestAPardonWaitsForTheHostsRevocations(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newRig(t, 2).origins[0]
		ctx := serve.WithCaller(t.Context(), serve.Caller{Holder: keys.Holder{Role: keys.Publisher}})
		pardon := func(ctx context.Context, id string) error {
			_, err := s.change(new(http.Request).WithContext(ctx), catalog.Command{ID: id, Pardon: true})
			return err
		}
		revoked, cut := context.WithCancel(ctx)
		cut()
		if err := pardon(revoked, "first"); err == nil || s.catalog.Pardons() != 0 {
			t.Errorf("a caller that has been cut off has accepted the loss: %v", err)
		}
		eventually(t, "the loss is accepted", func() bool { return pardon(ctx, "second") == nil })
		if waited := time.Since(s.started); waited < fleet.ReturnTime {
			t.Errorf("it accepted a loss %v after its start", waited)
		}
	})
}

func TestAnAuditLineHasTheTimeOfItsChange(t *testing.T) {
	const at = "2020-01-02T03:04:05.000Z"
	var log strings.Builder
	o := &Origin{log: slog.New(slog.NewTextHandler(&log, nil))}
	o.auditEntry(catalog.Command{Pardon: true, At: must.Get(time.Parse(time.RFC3339, at))}, catalog.Outcome{})
	if !strings.Contains(log.String(), " at="+at) {
		t.Errorf("it logged %q", &log)
	}
}
