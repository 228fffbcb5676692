package libvirt

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
)

// Domain is what libvirt's hook needs of a domain's XML.
type Domain struct {
	UUID     string `xml:"uuid"`
	Metadata struct {
		Disk *DiskRequest `xml:"urn:swarmboot:libvirt:1 disk"`
		Run  struct {
			Stamp string `xml:"stamp,attr"`
		} `xml:"urn:swarmboot:libvirt:run:1 run"`
	} `xml:"metadata"`
	Disks []domainDisk `xml:"devices>disk"`
	// QEMUArguments may give the guest a disk that libvirt does not know of, and so cannot take a snapshot of.
	QEMUArguments []qemuArgument `xml:"commandline>arg"`
}

type qemuArgument struct {
	Value string `xml:"value,attr"`
}

// DiskRequest is the element of a domain's metadata that asks for a clean disk at each start.
type DiskRequest struct {
	Image  string     `xml:"image,attr"`
	Socket string     `xml:"socket,attr"`
	Owner  string     `xml:"owner,attr"`
	Size   string     `xml:"size,attr"`
	Others []xml.Attr `xml:",any,attr"`
}

// domainDisk is a disk, or a layer under one.
type domainDisk struct {
	Driver struct {
		Type string `xml:"type,attr"`
	} `xml:"driver"`
	Host struct {
		Socket string `xml:"socket,attr"`
	} `xml:"source>host"`
	Type    string      `xml:"type,attr"` // empty in the element that ends a chain of layers
	Backing *domainDisk `xml:"backingStore"`
}

// ReadDomain parses a domain's XML.
func ReadDomain(r io.Reader) (d Domain, err error) {
	err = xml.NewDecoder(r).Decode(&d)
	return d, err
}

// stamp is "" if the domain has none.
func (d Domain) stamp() string { return d.Metadata.Run.Stamp }

// CheckStart says why a domain that asks for a disk cannot start on a clean one.
func (d Domain) CheckStart() error {
	request := d.Metadata.Disk
	for _, other := range request.Others {
		if other.Name.Space != "xmlns" && other.Name.Local != "xmlns" {
			return fmt.Errorf("the domain's Swarmboot metadata has the attribute %q; it takes image, socket, owner and size", other.Name.Local)
		}
	}
	if request.Image == "" || !filepath.IsAbs(request.Socket) {
		return errors.New("the domain's Swarmboot metadata needs an image, and a socket with an absolute path")
	}
	if d.hasSnapshotOf(request.Socket) {
		return fmt.Errorf("the domain seems to have a snapshot of its Swarmboot disk, which ended when the domain stopped, so the guest would get "+
			"only a part of its writes; use `virsh edit` to make the socket %s the disk's own source again", request.Socket)
	}
	return nil
}

// hasSnapshotOf reports whether a file lies over the socket. The XML need not list what is under a qcow2 file, so such a file
// counts if nothing else names the socket.
func (d Domain) hasSnapshotOf(socket string) bool {
	isOurs := func(layer domainDisk) bool { return realPath(layer.Host.Socket) == realPath(socket) }
	named := slices.ContainsFunc(d.Disks, isOurs) ||
		slices.ContainsFunc(d.QEMUArguments, func(a qemuArgument) bool { return strings.Contains(a.Value, socket) })
	for _, disk := range d.Disks {
		last := &disk
		for ; last.Backing != nil; last = last.Backing {
			if isOurs(*last.Backing) {
				return true
			}
		}
		if disk.Driver.Type == "qcow2" && last.Type != "" && !named {
			return true
		}
	}
	return false
}

// realPath follows links in a socket's folder, such as /var/run. The socket itself need not exist.
func realPath(socket string) string {
	if folder, err := filepath.EvalSymlinks(filepath.Dir(socket)); err == nil {
		return filepath.Join(folder, filepath.Base(socket))
	}
	return filepath.Clean(socket)
}
