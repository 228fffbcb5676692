package originapi

import (
	"time"

	"swarmboot/internal/image/profile"
)

// Lesson answers a profile.Report.
type Lesson struct {
	profile.News
	Pause time.Duration `json:"pause_ns"` // before the host's next report
}
