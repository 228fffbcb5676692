package source

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"swarmboot/internal/platform/streams"
)

// The flags of a sparse extent.
const (
	vmdkTestsNewlines = 1 << 0
	vmdkHasSpare      = 1 << 1 // copy of its tables
	vmdkHasZeroGrains = 1 << 2
	vmdkCompressed    = 1 << 16
	vmdkHasMarkers    = 1 << 17
	vmdkKnownFlags    = vmdkTestsNewlines | vmdkHasSpare | vmdkHasZeroGrains | vmdkCompressed | vmdkHasMarkers
)

// A vmdkHeader starts a sparse extent. Its lengths and offsets count sectors.
type vmdkHeader struct {
	Magic, Version, Flags            uint32
	Sectors, GrainSectors            uint64
	DescriptorAt, DescriptorSectors  uint64
	TableEntries                     uint32
	SpareAt, DirectoryAt, FirstGrain uint64
	_                                byte
	Newlines                         [4]byte
	Compression                      uint16
}

// A sparseExtent keeps its data in grains. A directory locates the tables, and those locate the grains.
type sparseExtent struct {
	vmdkHeader
	file      *rawFile
	hasFooter bool // It was written in one pass, so a second header near its end locates the directory.
}

func readSparseExtent(l *layer) (*sparseExtent, error) {
	const maxGrainSectors, maxTableEntries = 1 << 21, 512 // as in QEMU
	e := &sparseExtent{file: l.file}
	_, err := binary.Decode(l.head, binary.LittleEndian, &e.vmdkHeader)
	switch {
	// QEMU takes an extent of no sectors for a wrapper around a descriptor, and opens the files which that names.
	case err != nil || !has(l.head, 0, vmdkMagic) || e.Sectors == 0:
		return nil, fmt.Errorf("%s is not a sparse VMDK extent with data of its own", l.name)
	case e.Version > 3 || e.Flags&^vmdkKnownFlags != 0 || e.Compression > 1:
		return nil, fmt.Errorf("%s uses a feature of VMDK that is unknown here; %s", l.name, exportRaw)
	case e.Flags&vmdkTestsNewlines != 0 && string(e.Newlines[:]) != "\n \r\n":
		return nil, e.file.damaged("its line ends have been changed, as by a transfer in text mode")
	case bits.OnesCount64(e.GrainSectors) != 1 || e.GrainSectors > maxGrainSectors || e.TableEntries == 0 || e.TableEntries > maxTableEntries,
		(e.Flags&vmdkCompressed != 0) != (e.Compression != 0):
		return nil, e.file.damaged("its header is invalid")
	}
	if err := refuseOversize(l.name, float64(e.Sectors)*sectorSize); err != nil || e.DirectoryAt != math.MaxUint64 {
		return e, err
	}
	data, err := e.file.table(max(0, e.file.size-2*sectorSize), sectorSize)
	if err != nil {
		return nil, err
	}
	var footer vmdkHeader
	_, err = binary.Decode(data, binary.LittleEndian, &footer)
	if err != nil || footer.Magic != e.Magic {
		return nil, fmt.Errorf("%s is truncated: it lacks its footer; %s", l.name, downloadAgain)
	} else if footer.Sectors != e.Sectors || footer.GrainSectors != e.GrainSectors || footer.TableEntries != e.TableEntries || footer.Compression != e.Compression {
		return nil, e.file.damaged("its footer contradicts its header")
	}
	e.vmdkHeader, e.hasFooter = footer, true
	return e, nil
}

// at reads from a sector on.
func (e *sparseExtent) at(sector, length uint64) ([]byte, error) {
	const beyondAnyFile = 1 << 50
	return e.file.table(int64(min(sector, beyondAnyFile))*sectorSize, int64(length))
}

// descriptor is empty if the image keeps it in a file of its own.
func (e *sparseExtent) descriptor() (vmdkText, error) {
	const maxSectors = 2048
	text, err := e.at(e.DescriptorAt, min(e.DescriptorSectors, maxSectors)*sectorSize)
	return vmdkDescriptor(text), err
}

func vmdkEntry(table []byte, i uint64) uint64 { return uint64(binary.LittleEndian.Uint32(table[4*i:])) }

// check fails unless every table lies in the file, and agrees with its spare copy and with the grains' own markers.
func (e *sparseExtent) check(ctx context.Context) error {
	span := e.GrainSectors * uint64(e.TableEntries)
	tables := (e.Sectors + span - 1) / span
	directory, err := e.at(e.DirectoryAt, 4*tables)
	spares := directory
	if err == nil && e.Flags&vmdkHasSpare != 0 && e.SpareAt != 0 && !e.hasFooter {
		spares, err = e.at(e.SpareAt, 4*tables)
	}
	for i := uint64(0); i < tables && err == nil; i++ {
		err = cmp.Or(ctx.Err(), e.checkTable(i*span, vmdkEntry(directory, i), vmdkEntry(spares, i)))
	}
	switch {
	case err != nil:
		return err
	case e.hasFooter && e.Flags&vmdkHasMarkers != 0:
		return e.refuseUnlistedGrains(ctx, directory)
	case streams.IsZero(directory) && e.hasFirstGrain():
		return e.file.damaged(unlistedGrain)
	}
	return nil
}

const unlistedGrain = "it has a grain that its tables do not list"

// hasFirstGrain reports whether the file holds data where its grains start.
func (e *sparseExtent) hasFirstGrain() bool {
	if e.Flags&vmdkHasMarkers != 0 {
		_, length, err := e.marker(e.FirstGrain)
		return err == nil && length > 0
	}
	_, err := e.at(e.FirstGrain, e.GrainSectors*sectorSize)
	return err == nil
}

// grainTable reads the table at a sector. Sector 0 stands for one with no grains.
func (e *sparseExtent) grainTable(sector uint64) ([]byte, error) {
	if sector == 0 {
		return zeroChunk[:4*e.TableEntries], nil
	}
	return e.at(sector, 4*uint64(e.TableEntries))
}

// checkTable checks the table that maps the disk from the sector first on.
func (e *sparseExtent) checkTable(first, tableAt, spareAt uint64) error {
	table, err := e.grainTable(tableAt)
	spare, spareErr := e.grainTable(spareAt)
	switch {
	case err != nil || spareErr != nil:
		return cmp.Or(err, spareErr)
	case !bytes.Equal(table, spare) || (tableAt == 0) != (spareAt == 0):
		return e.file.damaged("the two copies of its tables differ")
	case tableAt == 0 || e.Flags&vmdkHasMarkers == 0:
		return nil
	}
	for i := range uint64(e.TableEntries) {
		const zeroGrain = 1
		if vmdkEntry(table, i) <= zeroGrain {
			continue
		}
		sector, length, err := e.marker(vmdkEntry(table, i))
		if err != nil {
			return err
		} else if length == 0 || sector != first+i*e.GrainSectors {
			return e.file.damaged("a grain is not where its table says")
		}
	}
	return nil
}

const vmdkMarkerBytes = 12

// marker returns a grain's sector in the disk and its packed length. If that is 0, so many sectors of other things follow.
func (e *sparseExtent) marker(at uint64) (sector, length uint64, _ error) {
	data, err := e.at(at, vmdkMarkerBytes)
	if err != nil {
		return 0, 0, err
	}
	return binary.LittleEndian.Uint64(data), uint64(binary.LittleEndian.Uint32(data[8:])), nil
}

// refuseUnlistedGrains goes through an extent that was written in one pass, and so has neither spare tables nor unused grains.
func (e *sparseExtent) refuseUnlistedGrains(ctx context.Context, directory []byte) error {
	for at := e.FirstGrain; at < e.DirectoryAt && ctx.Err() == nil; {
		sector, length, err := e.marker(at)
		if err != nil {
			return err
		} else if length == 0 {
			at += 1 + min(sector, e.DirectoryAt)
			continue
		}
		grain, entries := min(sector, e.Sectors-1)/e.GrainSectors, uint64(e.TableEntries)
		table, err := e.grainTable(vmdkEntry(directory, grain/entries))
		if err != nil {
			return err
		} else if vmdkEntry(table, grain%entries) != at {
			return e.file.damaged(unlistedGrain)
		}
		at += (vmdkMarkerBytes + length + sectorSize - 1) / sectorSize
	}
	return ctx.Err()
}
