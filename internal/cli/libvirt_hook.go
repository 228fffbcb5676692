package cli

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// libvirtHookCommand takes the arguments of libvirt's QEMU hook, and the domain's XML on its input.
type libvirtHookCommand struct {
	Domain    string   `arg:"" help:"The domain's name."`
	Operation string   `arg:"" help:"What libvirt is doing with it."`
	Details   []string `arg:"" optional:"" help:"libvirt's further arguments."`
}

// domainDisk is the element of a domain's metadata that asks for a disk.
type domainDisk struct {
	Image  string     `xml:"image,attr"`
	Socket string     `xml:"socket,attr"`
	Owner  string     `xml:"owner,attr"`
	Size   string     `xml:"size,attr"`
	Others []xml.Attr `xml:",any,attr"`
}

func (d domainDisk) check() error {
	for _, other := range d.Others {
		if other.Name.Space != "xmlns" && other.Name.Local != "xmlns" {
			return fmt.Errorf("the domain's Swarmboot metadata has the attribute %q; it takes image, socket, owner and size", other.Name.Local)
		}
	}
	if d.Image == "" || !filepath.IsAbs(d.Socket) {
		return errors.New("the domain's Swarmboot metadata needs an image, and a socket with an absolute path")
	}
	return nil
}

func (c *libvirtHookCommand) Run() error {
	var domain struct {
		Metadata struct {
			Disk *domainDisk `xml:"urn:swarmboot:libvirt:1 disk"`
		} `xml:"metadata"`
	}
	if err := xml.NewDecoder(os.Stdin).Decode(&domain); err != nil {
		return wrongValue{fmt.Errorf("reading the domain's XML from the input: %w", err)}
	}
	disk := domain.Metadata.Disk
	if disk == nil {
		return nil
	}
	// The prefix keeps the hook away from others' disks. A plain detach spares one that is kept or in use, and attach then fails.
	// No setting that is meant for other commands may change that.
	vm := "libvirt-" + c.Domain
	detach := []string{"detach", "--discard=false", "--keep=false", "--force=false", vm}
	switch c.Operation {
	case "prepare":
		if err := disk.check(); err != nil {
			return wrongValue{err}
		}
		if err := os.MkdirAll(filepath.Dir(disk.Socket), 0o755); err != nil {
			return err
		}
		if code := Main(append(detach, "--log-level=warn")); code != 0 { // a crash of the host may have left it
			return exitStatus(code)
		}
		attach := []string{
			"attach", "--fresh=false", "--resume=false", "--vm=" + vm, "--socket=" + disk.Socket, "--socket-owner=" + cmp.Or(disk.Owner, "libvirt-qemu"),
		}
		if disk.Size != "" {
			attach = append(attach, "--size="+disk.Size)
		}
		return exitStatus(Main(append(attach, "--", disk.Image)))
	case "release":
		return exitStatus(Main(detach))
	case "restore", "migrate":
		return errors.New("the domain's Swarmboot disk ends when the domain stops, and stays on its host, so the guest's memory cannot be restored or migrated; " +
			"`virsh managedsave-remove` lets it boot anew")
	default:
		return nil
	}
}
