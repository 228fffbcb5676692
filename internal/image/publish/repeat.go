package publish

import (
	"io/fs"
	"os"
)

// Repeatable reports whether the source is an image that Run could read a second time. A pipe is not, and neither is a VM's disk.
func (c Config) Repeatable() bool {
	if c.Patch != nil || c.Stream != nil || c.Path == "-" {
		return false
	}
	info, err := os.Stat(c.Path) // what is no file is a URL, or is refused by Run
	return err != nil || info.Mode().Type()&^fs.ModeDevice == 0
}
