package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/lazy"
)

// Record binds a name to an image.
type Record struct {
	Name      string     `json:"name"`
	Digest    piece.Name `json:"digest"`
	Size      int64      `json:"size"`
	Parent    piece.Name `json:"parent,omitzero"` // an earlier image's digest, or zero
	Published time.Time  `json:"published"`
	// Seq is higher than that of every image known when this one was bound. 0.1.0 left it 0.
	Seq uint64 `json:"seq,omitempty"`
	// Unranked means that Seq is only one store's, as after `publish --store`. The log numbers such an image again.
	Unranked bool `json:"unranked,omitempty"`
	// Commit marks a VM's disk, which is no release. The catalogue clears it for good when the image is tagged,
	// so ask the catalogue, or an origin: a store's own file keeps it.
	Commit bool `json:"commit,omitempty"`
	// Unfinished marks a commit that had not succeeded when a release from before the log stored it. No host may attach it.
	Unfinished bool `json:"unfinished,omitempty"`
	// Libzstd means that piece.Libzstd encoded the image's new pieces, which a repair must know if the index is lost too.
	Libzstd bool `json:"libzstd,omitempty"`
	// Codec is the same for an encoder that is not the default: "lz4" or "zstd-small".
	Codec string `json:"codec,omitempty"`
	// Cutting numbers the rules by which all of the image was cut into pieces. It is 0 if that is unknown, and for a commit,
	// whose pieces also end where its guest's writes did.
	Cutting int `json:"cutting,omitempty"`

	Provenance
}

// SameImage reports whether two records bind one name to one digest, both as a release or both as a commit.
func (r Record) SameImage(other Record) bool {
	return r.Name == other.Name && r.Digest == other.Digest && r.Commit == other.Commit
}

// OldestFirst orders images by when they were bound, the unranked last. Clocks only break ties.
func OldestFirst(a, b Record) int {
	if a.Unranked && !b.Unranked {
		return 1
	} else if b.Unranked && !a.Unranked {
		return -1
	}
	return cmp.Or(cmp.Compare(a.Seq, b.Seq), a.Published.Compare(b.Published), cmp.Compare(a.Name, b.Name))
}

var validName = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9._+-]{0,127}$`)

// CheckName refuses what cannot name an image.
func CheckName(name string) error {
	if !validName().MatchString(name) {
		return fmt.Errorf("%.200q is not an image name: use up to 128 letters, digits and . _ + -, starting with a letter or digit", name)
	}
	return nil
}

// Check refuses a record that no image can have.
func (r Record) Check() error {
	if r.Size < 0 || r.Size > index.MaxSize {
		return fmt.Errorf("an image cannot have %d bytes", r.Size)
	}
	return CheckName(r.Name)
}

const recordVersion = 1

// recordFile is a record's stored form.
type recordFile struct {
	Version int             `json:"version"`
	Record  json.RawMessage `json:"record"`
	SHA256  piece.Name      `json:"sha256"` // of Record's exact bytes
}

func marshalRecord(r Record) ([]byte, error) {
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	data, err := json.Marshal(recordFile{Version: recordVersion, Record: body, SHA256: piece.Sum(body)})
	return append(data, '\n'), err
}

func parseRecord(data []byte) (Record, error) {
	var file recordFile
	var r Record
	if err := json.Unmarshal(data, &file); err != nil {
		return Record{}, err
	}
	if file.Version != recordVersion {
		return Record{}, fmt.Errorf("it has version %d; this Swarmboot reads version %d", file.Version, recordVersion)
	}
	if piece.Sum(file.Record) != file.SHA256 {
		return Record{}, errors.New("wrong checksum")
	}
	if err := json.Unmarshal(file.Record, &r); err != nil {
		return Record{}, err
	}
	return r, r.Check()
}
