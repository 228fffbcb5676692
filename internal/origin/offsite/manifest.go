package offsite

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/origin/offline"
	"swarmboot/internal/platform/bucket"
	"swarmboot/internal/platform/lazy"
)

// See docs/formats/bucket.md.
const (
	manifestVersion  = 1
	manifestsPrefix  = "backups/"
	objectsPrefix    = "objects/"
	incompleteSuffix = ".incomplete"
	packsDir         = "packs"
	// largestInline is the most that a manifest holds of one file. An image's record fits.
	largestInline = 2 << 10
	// readTries tell damage in the bucket from damage on the way.
	readTries = 3
)

// A prefix may have other uses, so only a key of these forms is ever read or deleted.
var (
	manifestForm = lazy.Regexp(`^backups/([0-9]{10})-([0-9]{8}T[0-9]{6}\.[0-9]{3}Z)-([0-9a-f]{8})-[a-z2-7]{8}(\.incomplete)?$`)
	isObject     = lazy.Matcher(`^objects/[0-9a-f]{64}-[a-z2-7]{8}$`)
)

const timeForm = "20060102T150405.000Z"

var errDamaged = errors.New("damaged")

// A manifest lists the files of one backup.
type manifest struct {
	Version int `json:"version"`
	offline.Progress
	Checked time.Time `json:"checked"` // when the last check that read every object began
	Files   []file    `json:"files"`
}

// names are those of the backup's images.
func (m manifest) names() (names []string) {
	for _, f := range m.Files {
		if path.Dir(f.Path) == "images" {
			names = append(names, strings.TrimSuffix(path.Base(f.Path), ".json"))
		}
	}
	return names
}

// A file has its Data, or else the name of an Object.
type file struct {
	Path   string      `json:"path"`
	Mode   fs.FileMode `json:"mode"`
	Size   int64       `json:"size"`
	Data   []byte      `json:"data,omitempty"`
	Object string      `json:"object,omitempty"`
	// Doubted marks a pack with damage where no image needed it. No later backup vouches for it.
	Doubted bool `json:"doubted,omitempty"`
}

func (f file) isPack() bool { return path.Dir(f.Path) == packsDir }

// stemOf is what the names of all objects with the same content begin with.
func stemOf(object string) string { return object[:len(objectsPrefix)+2*sha256.Size] }

func stemFor(sum []byte) string { return fmt.Sprintf("%s%x", objectsPrefix, sum) }

// A Backup is what a listing tells of one.
type Backup struct {
	ID    string    `json:"id"`
	Began time.Time `json:"began"`
	Whole bool      `json:"whole"`

	source        string
	number        uint64
	bucket.Object `json:"-"`
}

// List returns a folder's backups in order, the last being the newest.
func List(ctx context.Context, folder *bucket.Folder) ([]Backup, error) {
	listing, err := folder.List(ctx, manifestsPrefix)
	backups := []Backup{}
	for _, object := range listing {
		if parts := manifestForm().FindStringSubmatch(object.Name); parts != nil {
			b := Backup{ID: strings.TrimPrefix(object.Name, manifestsPrefix), Whole: parts[4] == "", source: parts[3], Object: object}
			b.number, _ = strconv.ParseUint(parts[1], 10, 64) // it has ten digits
			b.Began, _ = time.Parse(timeForm, parts[2])       // it is only shown
			backups = append(backups, b)
		}
	}
	slices.SortFunc(backups, func(a, b Backup) int { return strings.Compare(a.ID, b.ID) })
	return backups, err
}

func wholeOnes(backups []Backup) []Backup {
	return slices.DeleteFunc(slices.Clone(backups), func(b Backup) bool { return !b.Whole })
}

func listObjects(ctx context.Context, folder *bucket.Folder) ([]bucket.Object, error) {
	listing, err := folder.List(ctx, objectsPrefix)
	return slices.DeleteFunc(listing, func(o bucket.Object) bool { return !isObject(o.Name) }), err
}

// isLoss tells an object that is gone or cut short from a failure to reach it.
func isLoss(err error) bool {
	return errors.Is(err, bucket.ErrNoObject) || errors.Is(err, bucket.ErrShort)
}

// readManifest fails with errDamaged if the bucket does not have what was written.
func readManifest(ctx context.Context, folder *bucket.Folder, of bucket.Object) (manifest, error) {
	for range readTries {
		var packed bytes.Buffer
		if _, err := folder.Read(ctx, &packed, of.Name, 0, of.Size); err != nil && !isLoss(err) {
			return manifest{}, err
		}
		m, err := decode(&packed)
		if err == nil {
			return m, nil
		} else if !errors.Is(err, errDamaged) {
			return m, fmt.Errorf("%s/%s %w", folder, of.Name, err)
		}
	}
	return manifest{}, fmt.Errorf("%s/%s is %w", folder, of.Name, errDamaged)
}

func decode(packed io.Reader) (m manifest, _ error) {
	unpacked, err := gzip.NewReader(packed)
	if err != nil {
		return m, errDamaged
	}
	text, err := io.ReadAll(unpacked) // which checks the CRC
	if err != nil {
		return m, errDamaged
	}
	err = json.Unmarshal(text, &m)
	if m.Version > manifestVersion {
		return m, fmt.Errorf("has format version %d, and this Swarmboot reads version %d", m.Version, manifestVersion)
	} else if err != nil || m.Version < 1 || slices.ContainsFunc(m.Files, func(f file) bool { return !isKept(f.Path) || f.Object != "" && !isObject(f.Object) }) {
		return m, errDamaged
	}
	return m, nil
}

// storeFolders are those that a backup has. The others hold only what is derived.
var storeFolders = []string{packsDir, "images", "removed", "profiles"}

// isKept reports whether a backup has a path of a store. It admits none that leads out of the store.
func isKept(name string) bool {
	top, _, isNested := strings.Cut(name, "/")
	return fs.ValidPath(name) && (isNested && slices.Contains(storeFolders, top) || !isNested && path.Ext(name) == ".json")
}

// write makes a backup exist, unless the bucket does not give the manifest back.
func (m manifest) write(ctx context.Context, folder *bucket.Folder, name string) error {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(packer).Encode(m), packer.Close()); err != nil {
		return err
	}
	written := bucket.Object{Name: name, Size: int64(packed.Len())}
	if err := folder.Put(ctx, name, bytes.NewReader(packed.Bytes()), written.Size, sha256.Sum256(packed.Bytes())); err != nil {
		return err
	}
	_, err := readManifest(ctx, folder, written)
	if errors.Is(err, errDamaged) { // It would hide the last good one.
		return errors.Join(err, folder.Delete(ctx, name))
	}
	return err
}
