package disks

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"swarmboot/internal/node/records"
)

// socketFolders holds a folder for each VM that asked for one. Only the node's user may enter it, so a VM's folder and sockets can be open
// to everyone: they are reached only where root has mounted that folder.
const socketFolders = "sockets"

// inFolder reports whether a VM's sockets are in a folder of their own. A kept disk's are not, since its guest must lose them.
func inFolder(record records.VM) bool { return record.SocketFolder && !record.Kept }

// socketFolder lasts for as long as the sockets keep their name, even while the disk is refused. A mount would not follow a new folder.
func (t *Table) socketFolder(record records.VM) string {
	return t.dir.Path(socketFolders, record.Socket)
}

func (t *Table) listenInFolder(path string) (net.Listener, error) {
	err := t.dir.Reserve.Do(func() error {
		return errors.Join(makeWithMode(t.dir.Path(socketFolders), 0o700), makeWithMode(filepath.Dir(path), 0o755))
	})
	if err != nil {
		return nil, err
	}
	listener, err := t.dir.Listen(path, nil)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// makeWithMode gives a folder its mode whatever the umask, and even if it exists.
func makeWithMode(folder string, mode fs.FileMode) error {
	if err := os.Mkdir(folder, mode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return os.Chmod(folder, mode)
}

func (t *Table) removeSocketFolder(record records.VM) {
	if record.SocketFolder {
		_ = os.RemoveAll(t.socketFolder(record)) // the next start tries again
	}
}

// removeStrayFolders clears away the folders of no disk. A record that cannot be read may name any of them.
func (t *Table) removeStrayFolders() {
	owned := map[string]bool{}
	for _, v := range t.allVMs() {
		if v.unread {
			return
		}
		owned[v.record.Socket] = true
	}
	folders, _ := os.ReadDir(t.dir.Path(socketFolders)) // a leftover does no harm
	for _, folder := range folders {
		if !owned[folder.Name()] {
			_ = os.RemoveAll(t.dir.Path(socketFolders, folder.Name()))
		}
	}
}
