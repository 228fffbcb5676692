package export

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/platform/vfs"
)

// PartPath is where a part goes, given the disk's file.
func PartPath(disk, part string) string { return disk + "." + part }

// An output is the file of the disk or of a part.
type output struct {
	index.Range // in the image's index
	where       layout
	path        string

	file  *os.File
	named bool // it has its path, and no longer its file's name
}

// outputs has the disk first.
type outputs []*output

func outputsOf(config Config) outputs {
	all := outputs{{Range: index.Range{Length: config.Size}, where: rawLayout{}, path: config.Path}}
	if config.Format == QCOW2 {
		all[0].where = new(qcow2Layout)
	}
	for _, part := range config.Parts {
		all = append(all, &output{Range: part.Range(), where: rawLayout{}, path: PartPath(config.Path, part.Name)})
	}
	return all
}

func (all outputs) create() (err error) {
	for _, out := range all {
		if err := CheckFree(out.path); err != nil {
			return err
		}
		dir, name := filepath.Split(out.path)
		out.file, err = os.OpenFile(dir+fmt.Sprintf("%.40s.%.8s.partial", name, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			return err
		}
	}
	return nil
}

// at returns the output that an offset of the index lies in, and the bytes of all outputs before that offset.
func (all outputs) at(offset int64) (_ *output, before int64, _ error) {
	for _, out := range all {
		if out.Offset <= offset && offset < out.End() {
			return out, before + offset - out.Offset, nil
		}
		before += out.Length
	}
	return nil, 0, fmt.Errorf("the index has a piece at %d, which is in none of the image's files", offset)
}

func (all outputs) length() (sum int64) {
	for _, out := range all {
		sum += out.Length
	}
	return sum
}

// finish makes the files durable, and then names them. The disk comes last, so it is never there without its parts.
func (all outputs) finish() error {
	for _, out := range all {
		if err := out.where.finish(out.file, out.Length); err != nil {
			return err
		} else if err := errors.Join(out.file.Sync(), out.file.Close()); err != nil {
			return err
		}
	}
	for _, out := range slices.Backward(all) {
		if err := vfs.RenameNew(out.file.Name(), out.path); errors.Is(err, fs.ErrExist) {
			return taken(out.path)
		} else if err != nil {
			return err
		}
		out.named = true
		dir, _ := filepath.Split(out.path)
		if err := syncName(dir+".", out.path); err != nil {
			return err
		}
	}
	return nil
}

// remove takes away whatever has been made.
func (all outputs) remove() (err error) {
	for _, out := range all {
		if out.named {
			err = errors.Join(err, os.Remove(out.path))
		} else if out.file != nil {
			out.file.Close()
			err = errors.Join(err, os.Remove(out.file.Name()))
		}
	}
	return err
}
