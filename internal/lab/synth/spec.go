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
)

// What each release rewrites.
const (
	ChangedShare = 0.04 // of the image
	HotChanged   = 0.09 // of what boots read, as measured on a real release
)

// Spec describes one release of a generated file system.
type Spec struct {
	Size    int64
	Seed    uint64
	Release int // from 1
	Patch   int // further releases that rewrite their files in place, as an overlay does
}

// ParseSpec reads "SIZE[,seed=N][,release=N][,patch=N]". The size is rounded down to whole blocks.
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
		case err == nil && key == "patch" && n <= maxRelease:
			s.Patch = int(n)
		default:
			return Spec{}, fmt.Errorf("%.40q is not seed=N, release=1..%d or patch=0..%[2]d", part, maxRelease)
		}
	}
	return s, nil
}

// String is the spec as Open takes it.
func (s Spec) String() string {
	text := fmt.Sprintf("%s%d,seed=%d,release=%d", specPrefix, s.Size, s.Seed, s.Release)
	if s.Patch > 0 {
		text += fmt.Sprintf(",patch=%d", s.Patch)
	}
	return text
}

// File is a run of blocks. It has the same index, Blocks and Hot in every release.
type File struct {
	Start  int64 // its first block in this release
	Blocks int64 // without what later releases appended
	Hot    bool  // boots may share reads of it
}

// Build returns the release's image and its files. A changed file has all new content. Unless a patch changed it, it has
// grown, which moves every file after it.
func (s Spec) Build() (*Image, []File) {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	total := s.Size / BlockSize
	spare := int64(spareShare * float64(total))
	hotShare := min(maxHotShare, hotBytes/float64(s.Size))
	hotRate := min(HotChanged, ChangedShare/hotShare)
	coldRate := max(0, ChangedShare-hotRate*hotShare) / (1 - hotShare)
	longest := float64(min(maxFileBlocks, total/128))

	releases := map[bool][]changes{} // by File.Hot; from release 2 on
	for release := range uint64(s.Release - 1 + s.Patch) {
		releases[true] = append(releases[true], changes{random: rand.New(rand.NewPCG(s.Seed, Mix(2*release+1))), share: hotRate})
		releases[false] = append(releases[false], changes{random: rand.New(rand.NewPCG(s.Seed, Mix(2*release+2))), share: coldRate})
	}

	m := &Image{salt: Mix(s.Seed)}
	var files []File
	var hot bool
	var hotBlocks int64
	for used, room := int64(0), total-spare; used < room; {
		if len(files)%folderFiles == 0 { // keeps the hot share exact even in a small image
			hot = float64(hotBlocks) < hotShare*float64(used)+(random.Float64()-0.25)*4*longest
		}
		file := File{Start: m.blocks, Blocks: min(int64(math.Pow(longest, random.Float64())), room-used), Hot: hot}
		if hot {
			hotBlocks += file.Blocks
		}
		version, growth := uint64(1), int64(0)
		for i := range releases[hot] {
			if releases[hot][i].pick(file.Blocks, longest) {
				version = uint64(i) + 2
				if i+2 <= s.Release {
					growth = min(file.Blocks/16+1, spare)
				}
			}
		}
		m.add(file.Blocks+growth, version<<40+2*uint64(used))
		files, used, spare = append(files, file), used+file.Blocks, spare-growth
	}
	m.add(spare, uint64(m.blocks))
	return m, files
}

// changes picks the files of one kind that each release rewrites. It makes up for bad luck as it
// goes, since a few large files would otherwise decide how hard a release is.
type changes struct {
	random *rand.Rand
	share  float64 // of the blocks
	owed   float64 // blocks by which it is behind that share
}

func (c *changes) pick(blocks int64, longest float64) bool {
	picked := c.random.Float64() < c.share*(1+c.owed/longest)
	c.owed += c.share * float64(blocks)
	if picked {
		c.owed -= float64(blocks)
	}
	return picked
}
