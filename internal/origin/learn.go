package origin

import (
	"net/http"
	"sync"
	"time"

	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/originapi"
)

// A host reports at most every leastReportPause. In a large farm the reports are reportGap apart, which takes a fifth of a core.
const leastReportPause, reportGap = 80 * time.Millisecond, time.Millisecond

func (o *Origin) learn(_ *http.Request, report profile.Report) (originapi.Lesson, error) {
	return originapi.Lesson{News: o.live.Exchange(report), Pause: o.reports.pause(time.Now())}, nil
}

// reportPace gives each reporting host the time of its next turn.
type reportPace struct {
	mu   sync.Mutex
	last time.Time // the latest turn given
}

func (p *reportPace) pause(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	pause := max(leastReportPause, p.last.Sub(now)+reportGap)
	p.last = now.Add(pause)
	return pause
}
