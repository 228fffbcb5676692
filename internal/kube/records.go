package kube

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// A volume is one use of an image by one pod. Its record exists from before its disk is made until after that is deleted.
type volume struct {
	ID         string            `json:"id"`
	Target     string            `json:"target"`
	PodFolder  string            `json:"pod_folder"`
	VM         string            `json:"vm"`
	ReadOnly   bool              `json:"read_only"`
	Attributes map[string]string `json:"attributes"`
}

const recordVersion = 1

// keyOf tells a volume from all others on its host. A PersistentVolume has the same ID in each of its pods, but not the same target.
func keyOf(target string) string {
	sum := sha256.Sum256([]byte(target))
	return fmt.Sprintf("%x", sum[:10])
}

// vmName shows the pod to whoever lists the VMs. Only the key makes it unique, and no author can choose that.
func vmName(p pod, target string) string {
	return fmt.Sprintf("k8s.%.38s.%s", p.namespace+"."+p.name, keyOf(target))
}

// isOurs tells the driver's disks from those of the host's users, who can work out a volume's key and give any name to a VM.
func isOurs(disk nodeapi.Disk) bool { return disk.User != nil && *disk.User == os.Geteuid() }

// keyIn returns the key that ends a name from vmName.
func keyIn(vm string) string { return vm[strings.LastIndex(vm, ".")+1:] }

// records is the folder of the volumes' records.
type records string

func (r records) path(key string) string { return filepath.Join(string(r), key+".json") }

// load returns nil if there is no such volume.
func (r records) load(key string) (*volume, error) {
	v, err := statefile.Read[*volume](vfs.OS, r.path(key), recordVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return v, err
}

func (r records) save(v volume) error {
	return statefile.Write(vfs.OS, r.path(keyOf(v.Target)), recordVersion, v)
}

// remove need not be durable, since the sweep ends a volume whose pod has gone.
func (r records) remove(v volume) error { return os.Remove(r.path(keyOf(v.Target))) }

func (r records) keys() (keys []string, _ error) {
	entries, err := os.ReadDir(string(r))
	for _, entry := range entries {
		if key, found := strings.CutSuffix(entry.Name(), ".json"); found {
			keys = append(keys, key)
		}
	}
	return keys, err
}
