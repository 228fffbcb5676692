package records

import (
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// Disk binds one of a VM's disks to an image. The first disk's name is "", and a blank disk has only a name and a size.
type Disk struct {
	Name      string     `json:"name"`
	Image     string     `json:"image,omitempty"`
	Tag       string     `json:"tag,omitempty"`
	Unsure    bool       `json:"unsure,omitempty"`
	Digest    piece.Name `json:"digest,omitzero"`
	ImageSize int64      `json:"image_size,omitempty"`
	Size      int64      `json:"size"`
}

// Blank reports whether the disk stands on no image.
func (d Disk) Blank() bool { return d.Name != "" && d.Image == "" }

// All lists the VM's disks. A disk's index is its slot in the overlay.
func (vm VM) All() []Disk {
	return append([]Disk{{"", vm.Image, vm.Tag, vm.Unsure, vm.Digest, vm.ImageSize, vm.Size}}, vm.Disks...)
}

// SetAll is the inverse of All.
func (vm *VM) SetAll(disks []Disk) {
	first := disks[0]
	vm.Image, vm.Tag, vm.Unsure, vm.Digest, vm.ImageSize, vm.Size = first.Image, first.Tag, first.Unsure, first.Digest, first.ImageSize, first.Size
	vm.Disks = disks[1:]
}

// Digests lists the images on which the VM's disks stand.
func (vm VM) Digests() (digests []piece.Name) {
	for _, disk := range vm.All() {
		if !disk.Blank() {
			digests = append(digests, disk.Digest)
		}
	}
	return digests
}

// Names lists the names of the further disks.
func (vm VM) Names() (names []string) {
	for _, disk := range vm.Disks {
		names = append(names, disk.Name)
	}
	return names
}

// PlacedParts returns the parts with their offsets, or none if the record has been given impossible ones.
func (vm VM) PlacedParts() []index.Part {
	parts := slices.Clone(vm.Parts)
	if _, err := index.PlaceParts(vm.ImageSize, parts); err != nil {
		return nil
	}
	return parts
}
