package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/catalog"
)

// checkSettings makes the checks with which a command begins, beyond the parser's, and returns the exit code of --check-settings.
func checkSettings(line *kong.Context) int {
	var err error
	switch c := line.Selected().Target.Addr().Interface().(type) {
	case *detachCommand:
		_, err = c.request(line)
	case *attachCommand:
		err = c.checkRequest(line)
	case *runCommand:
		_, err = c.check(line, "vm")
		err = cmp.Or(err, c.checkRequest(line))
	case *imagesCommand, *hostsCommand, *farmCommand, *forgetCommand, *revokeCommand, *rmCommand, *gcCommand, *tagCommand, *untagCommand, *inspectCommand:
		_, _, err = line.Selected().Target.FieldByName("Farm").Interface().(farmFlags).key("")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "swarmboot:", err)
		return exitUsage
	}
	return 0
}

// checkRequest also makes the checks that are otherwise left to the node.
func (f *diskFlags) checkRequest(line *kong.Context) error {
	request, err := f.complete(context.Background(), line, nodeapi.Attach{})
	_, imageErr := catalog.ParseRef(f.Image)
	return cmp.Or(err, imageErr, request.Check())
}
