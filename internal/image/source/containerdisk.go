package source

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"swarmboot/internal/image/source/remote"
	"swarmboot/internal/platform/streams"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
)

const (
	diskFolder  = "/disk"
	brokenLayer = "a layer is truncated, damaged, or not a tar archive"
	// A layer deletes a lower one's file by an entry with this prefix, and empties a folder by the opaque marker.
	whiteoutPrefix = ".wh."
	opaqueMarker   = ".wh..wh..opq"
)

// A containerDisk reads the one file under /disk in a container image, as KubeVirt keeps disks.
// It ends cleanly only when every layer has been read whole, and none has another such file.
type containerDisk struct {
	path string

	unread []oci.Descriptor // the layers, from the bottom up. They are read from the top down.
	open   func(oci.Descriptor) (io.Reader, error)
	layer  io.Reader // nil between layers
	files  *tarReader

	hidden, hides []string       // the paths that the layers above replace or delete, and that this one does
	folders       map[string]int // the highest layer, counted from the bottom, that has a folder at each path under /disk
}

func (in *Input) openContainerDisk(ctx context.Context, from *remote.Repository, image remote.Manifest) (*layer, error) {
	in.growth.counting = true
	disk, err := findContainerDisk(image.Layers, func(part oci.Descriptor) (io.Reader, error) {
		if strings.HasSuffix(part.MediaType, "+encrypted") {
			return nil, errors.New("a layer is encrypted; decrypt the image first")
		}
		head, blob, err := peek(in.growth.counted(from.Blob(ctx, part)))
		if err != nil || len(head) == 0 {
			return blob, err
		}
		if k := identify(head, nil, -1); k != nil && k.decode != nil {
			return in.unpack(ctx, k, blob, new(trailer))
		}
		return streams.ReadAhead(ctx, io.NopCloser(blob)), nil
	})
	if err != nil {
		return nil, err
	}
	// A sparse file grows without being unpacked.
	return &layer{name: fmt.Sprintf("%s's %s", in.Name, printable(disk.path)), fileName: disk.path, stream: in.growth.bound(disk)}, nil
}

func findContainerDisk(layers []oci.Descriptor, open func(oci.Descriptor) (io.Reader, error)) (*containerDisk, error) {
	d := &containerDisk{unread: layers, open: open, folders: map[string]int{}}
	var err error
	d.path, err = d.nextFile()
	if err == nil && d.path == "" {
		err = errors.New("it has no file under /disk, so it is not a container disk")
	}
	return d, err
}

func (d *containerDisk) Read(p []byte) (int, error) {
	if d.layer == nil {
		return 0, io.EOF
	}
	n, err := d.files.Read(p)
	if err == nil {
		return n, nil
	} else if streams.Failed(err) {
		return n, explainTar(brokenLayer, err)
	}
	other, err := d.nextFile()
	if err == nil && other != "" {
		err = fmt.Errorf("it has both %s and %s, and a container disk has only one file there", printable(d.path), printable(other))
	}
	return n, err
}

// nextFile moves on to a file under /disk that a container would see. After the last, its path is empty.
func (d *containerDisk) nextFile() (string, error) {
	for d.layer != nil || len(d.unread) > 0 {
		entry, err := d.nextEntry()
		if err != nil {
			return "", err
		} else if entry == nil {
			continue
		}
		name := path.Join("/", entry.Name)
		folder, base := path.Dir(name), path.Base(name)
		if entry.Typeflag == tar.TypeDir {
			d.noteFolder(name)
		} else {
			d.noteFolder(folder)
		}
		switch {
		case base == opaqueMarker:
			d.hide(folder)
		case strings.HasPrefix(base, whiteoutPrefix):
			d.hide(path.Join(folder, strings.TrimPrefix(base, whiteoutPrefix)))
		case entry.Typeflag == tar.TypeDir || !within(name, diskFolder):
		case slices.ContainsFunc(d.hidden, func(hidden string) bool { return within(name, hidden) }):
		case d.folders[name] > len(d.unread): // a folder replaces a lower file, which had itself replaced whatever is lower still
			d.hide(name)
		case name == diskFolder || !isPlainFile(entry):
			return "", fmt.Errorf("its %s is not a plain file inside /disk", printable(name))
		default:
			d.hide(name)
			return name, nil
		}
	}
	return "", nil
}

// nextEntry returns nil at the end of each layer.
func (d *containerDisk) nextEntry() (entry *tar.Header, err error) {
	if d.layer == nil {
		top := len(d.unread) - 1
		d.layer, err = d.open(d.unread[top])
		if err != nil {
			return nil, err
		}
		d.unread, d.files = d.unread[:top], newTarReader(d.layer)
	}
	entry, err = d.files.Next()
	if err == nil || streams.Failed(err) {
		return entry, explainTar(brokenLayer, err)
	}
	if _, err := io.Copy(io.Discard, d.files.source); err != nil { // its digest is checked at its very end
		return nil, err
	}
	d.layer, d.hidden, d.hides = nil, append(d.hidden, d.hides...), nil
	return nil, nil
}

// noteFolder takes in the folders around it too, for which a layer need have no entry.
func (d *containerDisk) noteFolder(name string) {
	for ; within(name, diskFolder); name = path.Dir(name) {
		d.folders[name] = max(d.folders[name], len(d.unread))
	}
}

func (d *containerDisk) hide(name string) {
	if within(name, diskFolder) || name == "/" {
		d.hides = append(d.hides, name)
	}
}

// within reports whether a path is a folder or lies under it.
func within(name, folder string) bool {
	return name == folder || strings.HasPrefix(name, strings.TrimSuffix(folder, "/")+"/")
}

// printable keeps a stranger's text from steering the terminal.
func printable(text string) string { return strings.Trim(strconv.Quote(text), `"`) }
