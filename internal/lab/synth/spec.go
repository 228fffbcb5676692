package synth

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

const (
	// MinSize is the smallest image that a Spec can describe.
	MinSize    = 16 << 20
	maxRelease = 100

	maxFileBlocks = 1024
	folderFiles   = 8    // neighbouring files that boots read, or ignore, together
	spareShare    = 0.04 // room at the end for files to grow into
	maxHotShare   = 0.6
	hotBytes      = 1.8e9 // what all boots together may read, private reads aside
	changedShare  = 0.04  // of the image, in each release
	hotChanged    = 0.09  // of what boots read, as measured on a real release
)

// Spec describes one release of a generated file system.
type Spec struct {
	Size    int64
	Seed    uint64
	Release int // from 1
}

// ParseSpec reads "SIZE[,seed=N][,release=N]". The size is rounded down to whole blocks.
func ParseSpec(text string) (Spec, error) {
	parts := strings.Split(text, ",")
	size, err := humanize.ParseBytes(parts[0])
	if err != nil || size < MinSize || size > maxBlocks*BlockSize {
		return Spec{}, fmt.Errorf("the size is %.40q: want 16MiB to 1TiB", parts[0])
	}
	s := Spec{Size: int64(size) / BlockSize * BlockSize, Seed: 1, Release: 1}
	for _, part := range parts[1:] {
		key, value, _ := strings.Cut(strings.TrimSpace(part), "=")
		switch n, err := strconv.ParseUint(value, 10, 64); {
		case err == nil && key == "seed":
			s.Seed = n
		case err == nil && key == "release" && n >= 1 && n <= maxRelease:
			s.Release = int(n)
		default:
			return Spec{}, fmt.Errorf("%.40q is neither seed=N nor release=1..%d", part, maxRelease)
		}
	}
	return s, nil
}

// String is the spec as Open takes it.
func (s Spec) String() string {
	return fmt.Sprintf("%s%d,seed=%d,release=%d", specPrefix, s.Size, s.Seed, s.Release)
}

// File is a run of blocks. It has the same index, Blocks and Hot in every release.
type File struct {
	Start  int64 // its first block in this release
	Blocks int64 // without what later releases appended
	Hot    bool  // boots may share reads of it
}

// Build returns the release's image and its files. A changed file has all new content and has
// grown, which moves every file after it.
func (s Spec) Build() (*Image, []File) {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	total := s.Size / BlockSize
	spare := int64(spareShare * float64(total))
	hotShare := min(maxHotShare, hotBytes/float64(s.Size))
	hotRate := min(hotChanged, changedShare/hotShare)
	coldRate := max(0, changedShare-hotRate*hotShare) / (1 - hotShare)
	longest := float64(min(maxFileBlocks, total/128))

	m := &Image{salt: Mix(s.Seed)}
	var files []File
	var hot bool
	var hotBlocks int64
	for used, room := int64(0), total-spare; used < room; {
		if len(files)%folderFiles == 0 { // keeps the hot share exact even in a small image
			hot = float64(hotBlocks) < hotShare*float64(used)+(random.Float64()-0.25)*4*longest
		}
		file := File{Start: m.blocks, Blocks: min(int64(math.Pow(longest, random.Float64())), room-used), Hot: hot}
		rate := coldRate
		if hot {
			rate, hotBlocks = hotRate, hotBlocks+file.Blocks
		}
		version, growth := s.lastChange(len(files), rate), int64(0)
		if version > 1 {
			growth = min(file.Blocks/16+1, spare)
		}
		m.add(file.Blocks+growth, version<<40+2*uint64(used))
		files, used, spare = append(files, file), used+file.Blocks, spare-growth
	}
	m.add(spare, uint64(m.blocks))
	return m, files
}

// lastChange is the newest release, up to this one, that rewrote the file.
func (s Spec) lastChange(file int, rate float64) uint64 {
	release := uint64(s.Release)
	for release > 1 && float64(Mix(Mix(s.Seed+release<<32)+uint64(file))) >= rate*math.MaxUint64 {
		release--
	}
	return release
}
