package source

import "fmt"

// QEMU reads zeros past a file's end, and passes over what it does not know. So the tables of other hypervisors' images are
// checked here before it sees them. journal/checking-foreign-formats.md has the reasoning.

// maxTableBytes is ample for the largest disk, and bounds what a header can make the publisher allocate.
const maxTableBytes = 256 << 20

const exportRaw = "convert it to a raw disk with the program that made it"

// reaches fails if the file ends before an offset.
func (r *rawFile) reaches(end int64) error {
	if end > r.size {
		return fmt.Errorf("%s is truncated: it ends before offset %d; %s", r.name, end, downloadAgain)
	}
	return nil
}

// table reads a range that an image has named, and that may lie anywhere.
func (r *rawFile) table(off, length int64) ([]byte, error) {
	if off < 0 || length > maxTableBytes || off+length < off {
		return nil, r.damaged("one of its tables has an impossible place or size")
	} else if err := r.reaches(off + length); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	return data, r.Read(data, off)
}

func (r *rawFile) damaged(how string) error {
	return fmt.Errorf("%s is damaged: %s; %s", r.name, how, downloadAgain)
}

func differencing(file *rawFile, format string) error {
	return fmt.Errorf("%s is a differencing %s image, which holds only a part of its disk; merge it with its parent first", file.name, format)
}
