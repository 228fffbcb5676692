package originclient

import (
	"context"
	"time"

	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/originapi"
)

// Learn trades a report for news of an image's live profile. All hosts try the origins in the same order, so their reports meet.
func (c *Client) Learn(ctx context.Context, report profile.Report) (profile.News, time.Duration, error) {
	err := ErrSilent
	for i := range c.origins {
		origin := c.origins[(int(report.Digest[0])+i)%len(c.origins)]
		if !c.present(origin) {
			continue
		}
		var lesson originapi.Lesson
		lesson, err = ask[originapi.Lesson](ctx, c, origin, originapi.PathLearn, report)
		if err == nil {
			return lesson.News, lesson.Pause, nil
		}
	}
	return profile.News{}, 0, err
}
