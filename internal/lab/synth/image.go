// Package synth generates disk images whose every block is a cheap function of a content
// number, so that any machine can check a read without holding the image.
package synth

import (
	"errors"
	"fmt"
	"io"
	"math"
	"sort"

	"swarmboot/internal/lab/table"
)

const (
	maxBlocks  = 1 << 40 / BlockSize
	maxContent = 1 << 62
)

// Image is a generated image. It is safe for concurrent use.
type Image struct {
	salt   uint64
	runs   []run // in order, with no gaps
	blocks int64
}

// run is blocks whose content numbers count up from content, or are all zeros if that is 0.
type run struct {
	start   int64
	content uint64
}

func (m *Image) add(blocks int64, content uint64) {
	if blocks > 0 {
		m.runs = append(m.runs, run{m.blocks, content})
		m.blocks += blocks
	}
}

// FromLayout reads a layout: CSV rows that each give a run's length and first content number.
func FromLayout(r io.Reader) (*Image, error) {
	m := new(Image)
	err := table.Read(r, "blocks,first_content", func(fields []string) error {
		blocks, err := table.Number("blocks", fields[0], math.MaxInt64)
		if err != nil {
			return err
		}
		if blocks > maxBlocks-m.blocks {
			return errors.New("the image would be over 1 TiB")
		}
		content, err := table.Number("first_content", fields[1], maxContent)
		m.add(blocks, uint64(content))
		return err
	})
	if err == nil && m.blocks == 0 {
		err = fmt.Errorf("the layout has no blocks")
	}
	return m, err
}

// Size is the image's length in bytes.
func (m *Image) Size() int64 { return m.blocks * BlockSize }

// ReadAt implements io.ReaderAt.
func (m *Image) ReadAt(p []byte, off int64) (n int, err error) {
	if off < 0 || off > m.Size() {
		return 0, io.EOF
	}
	if int64(len(p)) > m.Size()-off {
		p, err = p[:m.Size()-off], io.EOF
	}
	i := sort.Search(len(m.runs), func(i int) bool { return m.runs[i].start > off/BlockSize }) - 1
	for n < len(p) {
		block, skip := (off+int64(n))/BlockSize, (off+int64(n))%BlockSize
		if i+1 < len(m.runs) && m.runs[i+1].start == block {
			i++
		}
		content := m.runs[i].content
		if content != 0 {
			content += uint64(block - m.runs[i].start)
		}
		if skip == 0 && len(p)-n >= BlockSize {
			fillBlock(p[n:], m.salt, content)
			n += BlockSize
		} else {
			var whole [BlockSize]byte
			fillBlock(whole[:], m.salt, content)
			n += copy(p[n:], whole[skip:])
		}
	}
	return n, err
}
