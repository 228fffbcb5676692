package origin

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
)

func TestAnOriginWithoutDescriptorsRefusesNoPiece(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("rc", tinyImage)
		var failures atomic.Int32
		s.disk.(*crashfs.FS).SetHook(func(op crashfs.Op) error {
			if strings.HasSuffix(op.Path, ".pack") && failures.Add(1) <= 20 {
				return syscall.EMFILE
			}
			return nil
		})
		if _, err := s.replica.Read(record.Digest); err != nil || failures.Load() <= 20 {
			t.Errorf("after %d tries: %v", failures.Load(), err)
		}
	})
}
