package origin

import (
	"errors"
	"strings"
	"testing"

	"swarmboot/internal/origin/council"
	"swarmboot/internal/origin/originapi"
)

func TestAnUnknownOutcomeIsStatedOnce(t *testing.T) {
	t.Parallel()
	err := new(Origin).explain(council.ErrUnknown)
	if !errors.Is(err, originapi.ErrUnknown) || strings.Count(err.Error(), originapi.ErrUnknown.Error()) != 1 {
		t.Errorf("a command is told %q", err)
	}
}
