package cli

import (
	"errors"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

// staleFlag belongs to every command that turns a name or a tag into bytes.
type staleFlag struct {
	// StaleOK lets jobs start while the origins are away. It is off because a name may have been removed or a tag moved, and a job would
	// then run the wrong build. Turn it on where any recent build will do. See journal/confirmed-names.md.
	StaleOK bool `name:"stale-ok" help:"If the origins cannot confirm a name or a tag, take the image that it last stood for."`
}

// wakeTime is enough for origins that have just started to catch up with each other.
const wakeTime = 3 * time.Second

// resolve looks an image up for a command that asks the origins itself. It asks again for a while if an origin answers that it cannot tell yet.
func (f staleFlag) resolve(e *env, client *originclient.Client, ref catalog.Ref) (originclient.Image, error) {
	lookUp := client.Resolve
	if originclient.MayBeStale(ref, f.StaleOK) {
		lookUp = client.ResolveStale
	}
	end := time.Now().Add(wakeTime)
	image, err := lookUp(e.ctx, ref)
	for retry.Worthwhile(err) && errors.As(err, new(originapi.RemoteError)) && time.Now().Before(end) && retry.Sleep(e.ctx, 100*time.Millisecond) {
		image, err = lookUp(e.ctx, ref)
	}
	if err == nil && image.Unsure {
		warnUnconfirmed(e, image.Name, image.Tag)
	}
	return image, err
}

func warnUnconfirmed(e *env, image, tag string) {
	if tag != "" {
		e.log.Warn("the tag is unconfirmed: the origins are down, busy or short of a majority, so it is taken as it was last known", "tag", tag, "image", image)
	} else {
		e.log.Warn("the name is unconfirmed: the origins are down, busy or short of a majority, so it is taken as it was last known", "image", image)
	}
}
