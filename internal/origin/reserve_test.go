package origin

import (
	"path/filepath"
	"testing"

	"swarmboot/test/bubble"
)

func TestANewOriginHasRoomSetAsideBeforeItServes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newRig(t, 1).origins[0]
		if files, err := s.disk.ReadDir(filepath.Join(s.dir, "reserve")); len(files) == 0 {
			t.Errorf("the reserve is empty: %v", err)
		}
	})
}
