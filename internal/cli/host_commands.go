package cli

import (
	"github.com/dustin/go-humanize"

	"swarmboot/internal/node/nodeapi"
)

type hostCommands struct {
	Node     nodeCommand     `cmd:"" help:"Run this host's daemon."`
	Status   statusCommand   `cmd:"" help:"Show the node's state, and what reads are waiting for."`
	Run      runCommand      `cmd:"" help:"Run a job on a disk of its own, which ends with it."`
	Attach   attachCommand   `cmd:"" help:"Give a VM a disk, and print its NBD URI."`
	Detach   detachCommand   `cmd:"" help:"Delete a VM's disk, or keep it for inspection."`
	Commit   commitCommand   `cmd:"" help:"Publish a stopped or kept VM's disk as a new image."`
	Snapshot snapshotCommand `cmd:"" help:"Boot a guest once, and publish its disk and memory for jobs to resume."`
	VMs      vmsCommand      `cmd:"" name:"vms" help:"List this host's disks, or the whole farm's."`
	Drain    drainCommand    `cmd:"" help:"Take a host out of service or out of the farm, or put it back."`
	Warm     warmCommand     `cmd:"" help:"Fetch what an image's boots read, ahead of any guest."`

	LibvirtHook libvirtHookCommand `cmd:"" name:"libvirt-hook" help:"As libvirt's hook, give a domain the disk that its metadata names."`
	HoldFiles   holdFilesCommand   `cmd:"" name:"hold-files" hidden:"" help:"Mount a VM's disks as files, and keep their server running."`
	HoldShare   holdShareCommand   `cmd:"" name:"hold-share" hidden:"" help:"Keep an image's shared files alive for a VM, for attach."`
	ServeFiles  serveFilesCommand  `cmd:"" name:"serve-files" hidden:"" help:"Serve a VM's disks as files, for attach and run."`
}

// dataFlag names the node that a command is for.
type dataFlag struct {
	Data string `default:"/var/lib/swarmboot/node" placeholder:"DIR" help:"The node's data folder (default: ${default})."`
}

func (f dataFlag) node() nodeapi.Client { return nodeapi.Client{Data: f.Data} }

func binarySize(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
