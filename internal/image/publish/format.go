package publish

import (
	"fmt"
)

// Format is how a file holds its disk. The zero value means that nobody has said.
type Format string

// The formats.
const (
	Raw   Format = "raw"
	Qcow2 Format = "qcow2"
)

// UnmarshalText accepts the name of a format.
func (f *Format) UnmarshalText(text []byte) error {
	*f = Format(text)
	if *f != Raw && *f != Qcow2 {
		return fmt.Errorf("%.20q is neither raw nor qcow2", text)
	}
	return nil
}

// guessFormat refuses to choose when the evidence is mixed, because a guest can write any header on its raw disk.
// advice says how to settle that.
func guessFormat(file *rawFile, head []byte, advice string) (Format, error) {
	if !isQcow2(head) {
		return Raw, refuseMisnamed(file.Name(), head, advice)
	}
	h, err := readQcow2Header(file)
	extension := extensionOf(file.Name())
	var doubt string
	switch {
	case extension == ".qcow2":
		return Qcow2, nil
	case err != nil:
		doubt = err.Error()
	case file.device:
		doubt = "it is a block device"
	case !h.usesLastCluster(file):
		doubt = "that image does not reach the file's end, or is truncated"
	case extension == ".raw" && h.backingName != "":
		doubt = "its name says raw"
	default:
		return Qcow2, nil
	}
	header := "a qcow2 header"
	if h.backingName != "" {
		header += fmt.Sprintf(" that names the backing file %q", h.backingName)
	}
	return "", fmt.Errorf("%s starts with %s, but %s. It may be a raw disk on which a guest wrote that header: %s",
		file.Name(), header, doubt, advice)
}
