package cli

import (
	"cmp"
	"context"
	"errors"

	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
)

// farmFlags are those of the commands that talk to the origins.
type farmFlags struct {
	Origins []string `placeholder:"HOST:PORT" help:"The farm's origins."`
	Key     string   `default:"/etc/swarmboot/swarm.key" placeholder:"FILE" help:"The farm's key, or a narrower one (default: ${default})."`
}

// key returns the key and the role in which to use it: as, or whichever the key has if as is empty.
func (f farmFlags) key(as keys.Role) (*keys.Ring, keys.Role, error) {
	if len(f.Origins) == 0 {
		return nil, "", wrongValue{errors.New("name the origins with --origins, SWARMBOOT_ORIGINS or the config file")}
	}
	ring, err := keys.Load(f.Key)
	if err != nil {
		return nil, "", err
	}
	return ring, cmp.Or(as, ring.Info().Role, keys.Publisher), nil
}

// connect returns a client in the role that key chooses.
func (f farmFlags) connect(as keys.Role) (*originclient.Client, error) {
	ring, role, err := f.key(as)
	if err != nil {
		return nil, err
	}
	return originclient.NewClient(f.Origins, ring, role)
}

// consult is connect for a command that only reads the farm. The client refuses an origin whose key another knows to be revoked.
func (f farmFlags) consult(ctx context.Context) (*originclient.Client, error) {
	client, err := f.connect("")
	if err == nil {
		client.LearnRevocations(ctx)
	}
	return client, err
}
