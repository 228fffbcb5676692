// Package inpod runs a pod's QEMU on its volume, and resumes it if the image is a snapshot. It has only the volume, and no way to the node's API.
package inpod

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/job"
	"swarmboot/internal/job/supervisor"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/snapshot"
)

// Job is a command on a writable volume.
type Job struct {
	Volume string // where the pod has mounted it
	Args   []string
	Boot   bool // even if the image is a snapshot
	Log    *slog.Logger
}

// Run returns the command's exit code. An error means that no guest has run.
func (j Job) Run(ctx context.Context) (code int, _ error) {
	disk, err := readVolume(j.Volume)
	if err != nil {
		return 0, err
	}
	command := job.Command{Args: j.Args, Own: len(j.Args)}
	if err := checkCommand(command, disk); err != nil {
		return 0, err
	}
	if _, isSnapshot := disk.Part(snapshot.DescriptionPart); j.Boot || !isSnapshot {
		return supervise(ctx, j.withDisk(ctx, command, disk), nil)
	}
	links, err := os.MkdirTemp("", "swarmboot-")
	if err != nil {
		return 0, fmt.Errorf("a resume needs a folder to write to, such as an emptyDir at /tmp: %w", err)
	}
	defer os.RemoveAll(links)
	if err := giveOwnNames(links, &disk.Socket, &disk.VhostUser); err != nil {
		return 0, err
	}
	escort := (&snapshot.Resume{
		Name: disk.Image, Parts: disk.Share, Disks: []snapshot.Disk{{Sockets: []string{disk.Socket, disk.VhostUser}}}, Log: j.Log,
		CheckUnwritten: func(ctx context.Context) error { return checkUnwritten(ctx, disk.Socket) },
	}).Escort()
	cmd := j.withDisk(ctx, command, disk)
	if err := escort.Begin(cmd, command.Own); err != nil {
		return 0, err
	}
	code, err = supervise(ctx, cmd, escort.Failed())
	return code, errors.Join(err, escort.End())
}

func supervise(ctx context.Context, cmd *exec.Cmd, giveUp <-chan struct{}) (code int, _ error) {
	return supervisor.Run(ctx, cmd, supervisor.Hooks{GiveUp: giveUp, Started: func() {}, TimedOut: func() {}, Succeeded: func(int, func() []process.ID) {}})
}

func (j Job) withDisk(ctx context.Context, command job.Command, disk nodeapi.Disk) *exec.Cmd {
	disk.URI = nbd.URI("", disk.Socket)
	forms := disk.TextForms()[0]
	return (&job.Job{Disk: disk, Command: command, Form: func(format, _ string) string { return forms[format] }, Log: j.Log}).Cmd(ctx)
}

// readVolume describes the disk as far as its volume shows it.
func readVolume(volume string) (nodeapi.Disk, error) {
	image, err := os.ReadFile(filepath.Join(volume, "image"))
	if err != nil {
		return nodeapi.Disk{}, fmt.Errorf("%s is not a writable volume of Swarmboot's: %w", volume, err)
	}
	disk := nodeapi.Disk{Socket: filepath.Join(volume, "sockets", "disk.sock"), VhostUser: filepath.Join(volume, "sockets", "disk.vblk")}
	disk.Image, _, _ = strings.Cut(string(image), "@")
	parts, err := os.ReadDir(filepath.Join(volume, "parts"))
	if errors.Is(err, fs.ErrNotExist) {
		return disk, nil
	}
	for _, part := range parts {
		if part.Name() != nodeapi.SharedDisk {
			disk.Parts = append(disk.Parts, nodeapi.Part{Name: part.Name()})
		}
	}
	return disk.WithShare(filepath.Join(volume, "parts")), err
}

func checkCommand(command job.Command, disk nodeapi.Disk) error {
	if command.WantsFile() || slices.ContainsFunc(command.DiskNames(), func(name string) bool { return name != "" }) {
		return errors.New("a volume has one disk, and no {file}: use {drive}")
	}
	for _, name := range command.PartNames() {
		if _, found := disk.Part(name); !found {
			return fmt.Errorf("image %s has no part %.40q", disk.Image, name)
		}
	}
	return command.Check()
}

// giveOwnNames replaces each socket with a link to it. A resume knows its disk by the socket's last name, which all volumes have in common.
func giveOwnNames(folder string, sockets ...*string) error {
	for _, socket := range sockets {
		link := filepath.Join(folder, filepath.Base(folder)+"-"+filepath.Base(*socket))
		if err := os.Symlink(*socket, link); err != nil {
			return err
		}
		*socket = link
	}
	return nil
}

// checkUnwritten waits for a node that restarts, as the guest would.
func checkUnwritten(ctx context.Context, socket string) error {
	ctx, cancel := context.WithTimeout(ctx, hypervisor.ReconnectSeconds*time.Second)
	defer cancel()
	for {
		client, err := nbd.Dial(ctx, nbd.URI(nbd.Unwritten, socket))
		switch {
		case err == nil:
			_ = client.Close() // the answer stands even if the node has just gone
			return nil
		case errors.Is(err, nbd.ErrNoExport):
			return snapshot.ErrWritten
		case !retry.Sleep(ctx, nodeapi.RedialEvery):
			return err
		}
	}
}
