package source

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"swarmboot/internal/platform/streams"
)

// maxLayers is more than any real file has: a VMDK image in a tar archive in a gzip file in a gzip reply has four.
const maxLayers = 8

// A layer is the source, or a file that was found inside it. Every layer, however it was reached, is judged by choose.
type layer struct {
	name     string // for messages
	fileName string // whose extension promises a kind of file; it may be empty

	// A layer has either a file or a stream. A stream ends cleanly only if all the layers around it do.
	file   *rawFile
	stream io.Reader

	head []byte
	tail []byte // nil for a stream

	local     bool       // It is a file on this machine, so the names of other files in it mean something.
	depth     int        // counts the images above a backing file
	piped     bool       // Its end may be where a writer died.
	trailers  []*trailer // of the packed files around it
	encodings []string   // the values of Content-Encoding that have not been undone
	repacked  *kind      // A server may have packed it in this way once more than its name says.
	promise   string     // If set, it says why content that nothing recognises is no raw disk.

	extents map[string]*layer // of a VMDK descriptor in an archive, by its names for them; one that is missing is nil
}

func (l *layer) reader() io.Reader {
	if l.file != nil {
		return l.file.section()
	}
	return l.stream
}

// knownSize is negative for a stream that has not ended within its head.
func (l *layer) knownSize() int64 {
	switch {
	case l.file != nil:
		return l.file.size
	case len(l.head) < headBytes:
		return int64(len(l.head))
	}
	return -1
}

func (l *layer) namedAs(k *kind) bool {
	extension := extensionOf(l.fileName)
	return slices.Contains(k.extensions, extension) || k.decode != nil && slices.Contains(applianceExtensions, extension)
}

// encodedAs reports whether the server has said that it sends the layer packed in this way.
func (l *layer) encodedAs(k *kind) bool { return slices.Contains(l.encodings, k.encoding) }

// look reads as much of a layer's ends as tells what it is.
func (in *Input) look(ctx context.Context, l *layer) (err error) {
	if l.file != nil {
		l.head, l.tail, err = readEnds(l.file, l.file.size)
	} else {
		var peeked layer
		peeked, err = streams.Interruptibly(ctx, func() (peeked layer, err error) {
			peeked.head, peeked.stream, err = peek(l.stream)
			return peeked, err
		})
		if err != nil {
			return in.readError(err)
		}
		l.head, l.stream = peeked.head, peeked.stream
	}
	if err == nil && len(l.head) == 0 {
		return fmt.Errorf("%s is empty", l.name)
	}
	return err
}

func readEnds(d disk, size int64) (head, tail []byte, err error) {
	head, err = readHead(d, min(headBytes, size))
	if err != nil {
		return nil, nil, err
	}
	tail = make([]byte, min(tailBytes, size))
	return head, tail, d.Read(tail, size-int64(len(tail)))
}

// needFile saves a layer that is a stream.
func (in *Input) needFile(ctx context.Context, l *layer) error {
	if l.file != nil {
		return nil
	}
	file, err := in.save(ctx, l)
	if err != nil {
		return err
	}
	l.file, l.stream = file, nil
	return in.look(ctx, l)
}

// unwrap takes off one layer after another, until it has the disk.
func (in *Input) unwrap(ctx context.Context, l *layer) error {
	c := &in.config
	for range maxLayers {
		if err := in.look(ctx, l); err != nil {
			return err
		}
		in.growth.expect(l.head)
		// A fixed-size VHD image shows what it is only at its end.
		if (c.Format == VHD || c.Format == "" && slices.Contains(fixedVHDExtensions, extensionOf(l.fileName))) && identify(l.head, nil, -1) == nil {
			if err := in.needFile(ctx, l); err != nil {
				return err
			}
		}
		k, err := l.choose(c.Format, c.ForceRaw)
		if err == nil && k == nil && !c.ForceRaw {
			err = in.refuseHeadless(ctx, l)
		}
		switch {
		case err != nil:
			return err
		case k == nil && l.file == nil:
			return in.useRawStream(l)
		case k == nil:
			return in.useDisk(l.name, l.file, l.file.size)
		case k.decode != nil:
			l, err = in.unpackLayer(ctx, l, k)
		case k.archive != "":
			l, err = in.openArchive(ctx, l, k)
		default:
			d, size, err := in.openImage(ctx, l, k, c.Format)
			if err != nil {
				return err
			}
			return in.useDisk("the disk in "+l.name, d, size)
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%s is packed more than %d layers deep", in.Name, maxLayers)
}

// openImage returns the disk that a layer describes in one of the formats.
func (in *Input) openImage(ctx context.Context, l *layer, k *kind, declared Format) (disk, int64, error) {
	if k.format != Qcow2 {
		return in.openForeignImage(ctx, l, k)
	}
	if err := in.needFile(ctx, l); err != nil {
		return nil, 0, err
	}
	if declared == "" && !l.namedAs(k) {
		if err := refuseDoubtfulQcow2(l, in.config.FollowBacking && l.local); err != nil {
			return nil, 0, err
		}
	}
	return in.openQcow2(ctx, l)
}

// useDisk publishes a disk that can be read anywhere.
func (in *Input) useDisk(name string, d disk, size int64) error {
	if size == 0 {
		return fmt.Errorf("%s describes a disk of 0 bytes", in.Name)
	} else if err := refuseOversize(in.Name, float64(size)); err != nil {
		return err
	}
	head, tail, err := readEnds(d, size)
	if err != nil {
		return err
	}
	in.Disk, in.Size = d, size
	return in.checkDisk(name, head, tail, size)
}

// checkDisk judges the bytes that guests would get, whatever they came out of.
func (in *Input) checkDisk(name string, head, tail []byte, size int64) error {
	k := identify(head, tail, size)
	if k != nil && (!in.config.ForceRaw || size%sectorSize != 0) {
		advice := cmp.Or(k.advice, "publish that file by itself")
		if k.footer && k.format != "" {
			advice = "give --format " + string(k.format)
		}
		return fmt.Errorf("%s is %s: %s. %s", name, k.what, advice, ifRawOfSize(size))
	} else if isForLargeSectors(head) && !in.config.AllowLargeSectors {
		return fmt.Errorf("%s is partitioned for sectors of 4 KiB, and guests get sectors of 512 bytes, so they would find no partitions: "+
			"build it for those. If your hypervisor is set to give guests the larger sectors, give --allow-large-sectors", name)
	}
	if !in.config.AllowTruncated {
		if err := refuseTruncated(name, head, size); err != nil {
			return err
		}
	}
	switch content, _ := statedSize(head); {
	case k != nil:
		in.Remark("%s looks like %s, and is taken as a raw disk because of --force-raw", name, k.what)
	case content == "":
		in.Remark("%s has no partition table, and no file system that is known here; guests get its bytes as they are", name)
	case !strings.HasSuffix(content, "partition table") && !strings.HasPrefix(content, "ISO"):
		in.Remark("%s has no partition table, only a bare %s", name, content)
	}
	return in.checkSize(size)
}
