package cli

import (
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/image/store"
	"swarmboot/internal/monitor"
	"swarmboot/internal/node"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/bucket"
	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/swarm/grid"
)

// checks holds a test for the text of each flag or argument, by its name. A name means the same to every command.
var checks = map[string]func(string) error{
	"origins":   originapi.CheckAddress,
	"peers":     originapi.CheckAddress,
	"to":        originapi.CheckAddress,
	"listen":    checkListen,
	"pprof":     checkListen,
	"monitor":   checkMonitor,
	"advertise": node.CheckAdvertise,
	"rack":      serve.CheckLabel,
	"site":      grid.CheckSite,
	"name":      store.CheckName,
	"tag":       store.CheckName,
	"parent":    store.CheckName,
	"vm":        records.CheckName,

	"socket-owner": checkOwner,
}

// originLists are the flags that list a farm's members.
var originLists = []string{"origins", "peers", "to"}

// Validate is kong's last hook before it refuses two flags that exclude each other.
func (*globalFlags) Validate(ctx *kong.Context) error {
	config.SettleOpposites(ctx)
	return nil
}

// checkValues refuses, before anything is done, the values that could never work.
func checkValues(ctx *kong.Context) error {
	if err := checkPaths(ctx); err != nil || strings.HasPrefix(ctx.Command(), "lab ") {
		return err
	}
	for _, value := range ctx.Selected().Values() {
		check := checks[value.Name]
		if check == nil || value.Target.IsZero() {
			continue
		}
		texts := config.Texts(value.Target)
		if slices.Contains(originLists, value.Name) && len(slices.Compact(slices.Sorted(slices.Values(texts)))) > originapi.MaxOrigins {
			return fmt.Errorf("%s: a farm has at most %d origins", value.ShortSummary(), originapi.MaxOrigins)
		}
		for _, text := range texts {
			if err := check(text); err != nil {
				return fmt.Errorf("%s: %w", value.ShortSummary(), err)
			}
		}
	}
	return nil
}

// pathPlaceholders mark the flags and arguments that name a local folder or file.
var pathPlaceholders = []string{"DIR", "FILE", "KEYFILE", "PATH"}

// isAddress matches SCHEME://..., HOST:, HOST:/PATH, HOST:PORT and USER@HOST:PATH. A time of day in a file's name is none of those.
var isAddress = lazy.Matcher(`^[^/]*:(/|$|[0-9]{4,5}$)|^[^/:]+@[^/:]+:[^0-9]`)

// checkPaths refuses an address in place of a path. It would make a local folder, while the user believed the data to be elsewhere.
func checkPaths(ctx *kong.Context) error {
	for _, value := range ctx.Selected().Values() {
		if !slices.Contains(pathPlaceholders, value.Tag.PlaceHolder) {
			continue
		}
		paths := config.Texts(value.Target)
		if value.Target.Kind() == reflect.String { // of any type
			paths = []string{value.Target.String()}
		}
		switch isBucket := slices.ContainsFunc(paths, bucket.IsAddress); {
		case isBucket && value.Tag.Has("bucket"):
		case isBucket && value.Name == "store":
			return errors.New("--store takes a path on this machine, and not an address: a bucket can hold a store's backups, with `backup --out` or `origin --backup`, " +
				"and `restore` fetches one. If the path really has that name, write ./ before it")
		case slices.ContainsFunc(paths, isAddress): // The message leaves it out, since it may hold a password.
			return fmt.Errorf("%s takes a path on this machine, and not an address: if the path really has that name, write ./ before it", value.ShortSummary())
		}
	}
	return nil
}

func checkListen(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil || host != "" && net.ParseIP(host) == nil && strings.ContainsAny(host, " /,") {
		return fmt.Errorf("%.80q is not an address to listen on: want IP:PORT or :PORT", addr)
	}
	return nil
}

func checkMonitor(addr string) error {
	if addr == monitor.Off {
		return nil
	}
	return checkListen(addr)
}
