package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

// release is set by the linker in a release build.
var release string

// version is the release, or else what the Go toolchain made of the checkout.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}

func versionLine() string {
	return fmt.Sprintf("swarmboot %s (%s, %s)", version(), runtime.Version(), runtime.GOARCH)
}

type versionCommand struct{}

func (versionCommand) Run(e *env) error {
	result := map[string]string{"version": version(), "go": runtime.Version(), "arch": runtime.GOARCH}
	return e.print(result, func(w io.Writer) { fmt.Fprintln(w, versionLine()) })
}
