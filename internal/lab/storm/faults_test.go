package storm

import (
	"testing"

	"swarmboot/internal/lab/shape"
)

func TestARigCanCarryOutEveryAction(t *testing.T) {
	for _, action := range shape.Actions() {
		if actions(nil, 1)[action] == nil {
			t.Errorf("%s is missing", action)
		}
	}
}
