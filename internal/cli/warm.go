package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/time/rate"

	"swarmboot/internal/image/store"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

type warmCommand struct {
	Image string `arg:"" help:"NAME, NAME@DIGEST, or a tag."`
	dataFlag
	staleFlag
	Wait      bool      `help:"Return only when this host holds it, or with --farm when they all do. It takes no duration, and exits 75 if no host gets further for 10 minutes."`
	WholeFarm bool      `name:"farm" help:"Warm every host, and have every rack hold the whole image."`
	Farm      farmFlags `embed:""`
}

func (c *warmCommand) Run(e *env) error {
	if c.WholeFarm {
		return c.warmFarm(e)
	}
	result, err := c.node().Warm(e.ctx, nodeapi.Warm{Image: c.Image, Wait: c.Wait, StaleOK: c.StaleOK})
	if err != nil {
		return err
	}
	return e.print(result, func(w io.Writer) {
		switch {
		case !result.Profiled:
			fmt.Fprintf(w, "%s has no profile yet, so there is nothing to warm: boot it or its parent once\n", result.Image)
		case result.Done:
			fmt.Fprintf(w, "%s is warm\n", result.Image)
		default:
			fmt.Fprintf(w, "warming %s\n", result.Image)
		}
	})
}

func (c *warmCommand) warmFarm(e *env) error {
	ref, err := catalog.ParseRef(c.Image)
	if err != nil {
		return wrongValue{err}
	}
	client, err := c.Farm.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	image, err := c.resolve(e, client, ref)
	if err != nil {
		return err
	}
	result, err := orderWarming(e, client, image.Record, c.Wait)
	if err != nil {
		return err
	}
	return errors.Join(e.print(result, func(w io.Writer) { fmt.Fprintln(w, describeWarming(result)) }), judgeWarming(result))
}

// orderWarming has every host warm an image, and says now and then whom it is waiting for.
func orderWarming(e *env, client *originclient.Client, image store.Record, wait bool) (originclient.Warming, error) {
	progress := rate.Sometimes{Interval: 10 * time.Second}
	return client.Warm(e.ctx, image, func(so originclient.Warming) bool {
		if wait {
			progress.Do(func() { e.log.Info("waiting", "warm", so.Warm, "pending", len(so.Pending), "for", someOf(so.Pending)) })
		}
		return wait
	})
}

func describeWarming(result originclient.Warming) string {
	text := fmt.Sprintf("warming %s on %s", result.Image, english.Plural(result.Warm+len(result.Pending), "host", ""))
	if result.Done {
		text = fmt.Sprintf("%s is warm on %s", result.Image, english.Plural(result.Warm, "host", ""))
	}
	if len(result.Absent) > 0 {
		text += "\ndown or drained: " + someOf(result.Absent)
	}
	return text
}

func judgeWarming(result originclient.Warming) error {
	if failed := slices.Sorted(maps.Keys(result.Failed)); len(failed) > 0 {
		lasting := slices.IndexFunc(failed, func(host string) bool { return result.Failed[host] != originapi.WarmCrowded })
		quoted := failed[max(lasting, 0)]
		err := fmt.Errorf("warming failed on %s; %s says: %s", someOf(failed), quoted, result.Failed[quoted])
		if lasting < 0 {
			return retry.Later(err)
		}
		return err
	} else if result.GaveUp {
		return retry.Later(fmt.Errorf("warming got no further for %.0f minutes; it was waiting for %s",
			originclient.WarmTimeout.Minutes(), cmp.Or(someOf(result.Pending), "hosts that keep coming and going")))
	} else if result.Done && result.Warm == 0 {
		return retry.Later(errors.New("no host is up"))
	}
	return nil
}

// someOf names the first few of many hosts.
func someOf(hosts []string) string {
	const named = 3
	if len(hosts) <= named {
		return strings.Join(hosts, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(hosts[:named], ", "), len(hosts)-named)
}
