package origin

import (
	"errors"
	"strings"
	"testing"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/raftlog"
)

func TestAnUnknownOutcomeIsStatedOnce(t *testing.T) {
	t.Parallel()
	err := new(Origin).explain(raftlog.ErrUnknown)
	if !errors.Is(err, originapi.ErrUnknown) || strings.Count(err.Error(), originapi.ErrUnknown.Error()) != 1 {
		t.Errorf("a command is told %q", err)
	}
}
