package cli

import (
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originclient"
)

// staleFlag belongs to every command that turns a name or a tag into bytes.
type staleFlag struct {
	// StaleOK lets jobs start while the origins are away. It is off because a name may have been removed or a tag moved, and a job would
	// then run the wrong build. Turn it on where any recent build will do. See journal/confirmed-names.md.
	StaleOK bool `name:"stale-ok" help:"If the origins cannot confirm a name or a tag, take the image that it last stood for."`
}

// resolve looks an image up for a command that asks the origins itself.
func (f staleFlag) resolve(e *env, client *originclient.Client, ref catalog.Ref) (originclient.Image, error) {
	if !originclient.MayBeStale(ref, f.StaleOK) {
		return client.Resolve(e.ctx, ref)
	}
	image, err := client.ResolveStale(e.ctx, ref)
	if err == nil && image.Unsure {
		warnUnconfirmed(e, image.Name, image.Tag)
	}
	return image, err
}

func warnUnconfirmed(e *env, image, tag string) {
	if tag != "" {
		e.log.Warn("the tag is unconfirmed: no origin could reach the log, so it may have moved", "tag", tag, "image", image)
	} else {
		e.log.Warn("the name is unconfirmed: no origin could reach the log, so it may have been removed", "image", image)
	}
}
