package nodeapi

import (
	"os"
	"path/filepath"
)

// PassedFolder is where a job that cannot reach its node says that it has passed; see docs/formats/vm.md.
func PassedFolder(data string) string { return filepath.Join(data, "passed") }

// NotePassed has the node end the disk with that ID as a passed job's, once the caller has gone. A disk that was kept
// for the caller's commit is then released, and one that is only attached gets a plain detach.
func (c Client) NotePassed(id string) error {
	note, err := os.OpenFile(filepath.Join(PassedFolder(c.Data), id), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return note.Close()
}
