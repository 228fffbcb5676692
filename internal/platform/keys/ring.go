package keys

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"swarmboot/internal/platform/vfs"
)

const (
	maxFileSize  = 64 << 10
	reloadPeriod = time.Second
)

// Ring is one key, and the farms that it trusts. One that was loaded from a file follows
// changes to that file.
type Ring struct {
	path string // empty if the ring lives in memory only

	mu       sync.Mutex
	key      *key
	data     []byte // the file as last read, usable or not
	checked  time.Time
	unusable error         // why the file is not the key in use
	inUse    map[Role]bool // a changed file must still allow these
	warnedOf Standing

	lastSigned atomic.Pointer[signed]
	watching   watchList
}

// Generate makes a new farm's key.
func Generate() (*Ring, error) {
	public, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return inMemory(keyFile{Version: fileVersion, Farm: public, Secret: secret.Seed()})
}

func inMemory(file keyFile) (*Ring, error) {
	k, err := open(file)
	if err != nil {
		return nil, err
	}
	return &Ring{key: k, inUse: map[Role]bool{}}, nil
}

// Load reads a key file.
func Load(path string) (*Ring, error) {
	data, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EISDIR) || errors.Is(err, syscall.ENOTDIR) {
		return nil, fmt.Errorf("%w: %w", ErrNoKey, err)
	} else if err != nil {
		return nil, fmt.Errorf("reading the key: %w", err)
	}
	k, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrNoKey, path, err)
	}
	r := &Ring{path: path, key: k, data: data, checked: time.Now(), inUse: map[Role]bool{}}
	r.warnIfDue()
	return r, nil
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxFileSize))
}

// current returns the key, after looking at its file if that is due.
func (r *Ring) current() *key {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.path != "" && time.Since(r.checked) >= reloadPeriod {
		r.checked = time.Now()
		r.follow()
		r.warnIfDue()
	}
	return r.key
}

// follow takes in any change to the file.
func (r *Ring) follow() {
	data, err := readFile(r.path)
	if bytes.Equal(data, r.data) {
		return
	}
	r.data, r.unusable = data, nil
	if err == nil {
		err = r.use(data)
	}
	if err != nil {
		slog.Warn("keeping the old key, since the new one is unusable", "file", r.path, "err", err)
		r.unusable = fmt.Errorf("its key file is unusable, so it keeps its old key, and would not start again: %w", err)
	}
}

// CheckLive fails if the key in use has expired, or is known to be revoked. The error starts with the key's name.
func (r *Ring) CheckLive() error {
	k := r.current()
	return k.checkLive(k.file.Farm, k.anyCert())
}

// Problem says why the key in use is void, or is not the one in the file, if so.
func (r *Ring) Problem() error {
	if err := r.CheckLive(); err != nil {
		return fmt.Errorf("its key %w", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unusable
}

func (r *Ring) use(data []byte) error {
	k, err := parse(data)
	if err != nil {
		return err
	}
	for role := range r.inUse {
		if err := k.can(role); err != nil {
			return err
		}
	}
	r.key = k.refusing(r.key.revoked)
	go r.closeUntrusted() // which takes mu
	return nil
}

// Issue is IssueTo for a plain role.
func (r *Ring) Issue(role Role) (*Ring, error) { return r.IssueTo(Holder{Role: role}) }

// IssueTo returns a key that can act in one role only, and trusts this farm only. It needs the farm's key.
func (r *Ring) IssueTo(holder Holder) (*Ring, error) {
	k := r.current()
	if !k.isFarm() {
		return nil, fmt.Errorf("only a farm's key can issue keys, and this is a key for the %s role", k.holder().Role)
	}
	if err := holder.Check(); err != nil {
		return nil, err
	}
	cert, err := certify(ed25519.NewKeyFromSeed(k.file.Secret), holder)
	if err != nil {
		return nil, err
	}
	return inMemory(keyFile{Version: fileVersion, Farm: k.file.Farm,
		Secret: cert.PrivateKey.(ed25519.PrivateKey).Seed(), Certificate: cert.Leaf.Raw})
}

// Trusting returns the same key, trusting its own farm, the farms of others, and no more.
func (r *Ring) Trusting(others ...*Ring) (*Ring, error) {
	file := r.current().file
	file.AlsoTrusts = nil
	for _, other := range others {
		file.AlsoTrusts = append(file.AlsoTrusts, other.current().file.Farm)
	}
	return inMemory(file)
}

// Save writes a new key file that only its owner can read. It never replaces a file.
func (r *Ring) Save(path string) error {
	data, err := json.MarshalIndent(r.current().file, "", "  ")
	if err != nil {
		return err
	}
	// Not by way of a hard link: a key is often kept on a memory stick, whose file system has none.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and a key is never overwritten", path)
	} else if err != nil {
		return err
	}
	_, err = file.Write(append(data, '\n'))
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return vfs.OS.SyncDir(filepath.Dir(path))
}

// Info describes a key without giving it away.
type Info struct {
	Farm string `json:"farm"`
	Holder
	Trusts []string `json:"trusts"`
}

// Info describes the key.
func (r *Ring) Info() Info { return r.current().info() }

func (k *key) info() Info {
	info := Info{Farm: farmID(k.file.Farm), Holder: k.holder()}
	for _, farm := range k.trusted() {
		info.Trusts = append(info.Trusts, farmID(farm))
	}
	return info
}
