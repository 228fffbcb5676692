package cli

import (
	"fmt"
	"io"
	"runtime"
)

// version is the newest release in CHANGELOG.md. packaging/release replaces it through the linker.
// `go version -m` tells the commit from which a program was built.
var version = "0.7.0"

func versionLine() string {
	return fmt.Sprintf("swarmboot %s (%s, %s)", version, runtime.Version(), runtime.GOARCH)
}

type versionCommand struct{}

func (versionCommand) Run(e *env) error {
	result := map[string]string{"version": version, "go": runtime.Version(), "arch": runtime.GOARCH}
	return e.print(result, func(w io.Writer) { fmt.Fprintln(w, versionLine()) })
}
