// Command swarmboot-csi gives Kubernetes pods their disks. It is apart from swarmboot, which would otherwise link gRPC and start more slowly.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"swarmboot/internal/kube"
	"swarmboot/internal/kube/inpod"
)

// version is set by the linker for a release.
var version = "unreleased"

type folders struct {
	Data    string `default:"/var/lib/swarmboot/node" type:"path" placeholder:"DIR" help:"The node's data folder (default: ${default})."`
	Kubelet string `default:"/var/lib/kubelet" type:"path" placeholder:"DIR" help:"The kubelet's folder (default: ${default})."`
}

func (f folders) config() kube.Config {
	return kube.Config{Data: f.Data, Kubelet: f.Kubelet, Version: version, Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
}

type driverCommand struct {
	folders
	NodeName string `required:"" placeholder:"NAME" help:"This host's name in the cluster."`
	// Allow keeps teams from each other's images. It is off because only the operator knows the teams. Set it on a cluster that
	// several teams share. See journal/kubernetes.md.
	Allow kube.Grants `env:"SWARMBOOT_CSI_ALLOW" placeholder:"NAMESPACE=PREFIX" help:"Let a namespace use the names and tags with this prefix. With any of these, pods may use no other image."`
}

func (c *driverCommand) Run(ctx context.Context) error {
	config := c.config()
	config.NodeName, config.Grants = c.NodeName, c.Allow
	return kube.Serve(ctx, config)
}

type holdCommand struct{ folders }

func (c *holdCommand) Run(ctx context.Context) error { return kube.Hold(ctx, c.config()) }

type runCommand struct {
	// Boot spares a pod the checks of a resume. It is off because a boot takes many times as long. Turn it on for a command that does not
	// fit the snapshot, or for a container that restarts on its written disk. See journal/snapshots.md.
	Boot    bool     `help:"Boot the disk, even if the image is a snapshot."`
	Volume  string   `arg:"" type:"path" help:"Where the pod has mounted a writable volume."`
	Command []string `arg:"" help:"The command, after --, with placeholders such as {drive}."`
}

// refused is the exit code if no guest has run, as it is for a wrong command of swarmboot run.
const refused = 2

func (c *runCommand) Run(ctx context.Context) error {
	code, err := inpod.Job{Volume: c.Volume, Args: c.Command, Boot: c.Boot, Log: slog.Default()}.Run(ctx)
	if err != nil {
		fmt.Fprintln(os.Stderr, "swarmboot-csi:", err)
		code = refused
	}
	os.Exit(code)
	return nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	var grammar struct {
		Driver  driverCommand    `cmd:"" help:"Give this host's pods their volumes."`
		Hold    holdCommand      `cmd:"" help:"Keep the volumes' files alive while the node and the driver restart together."`
		Run     runCommand       `cmd:"" help:"In a pod, run QEMU on a volume, and resume it if the image is a snapshot."`
		Version kong.VersionFlag `help:"Print the version."`
	}
	line := kong.Parse(&grammar, kong.Description("Swarmboot's volume driver for Kubernetes."), kong.Vars{"version": version}, kong.BindFor(ctx))
	line.FatalIfErrorf(line.Run())
}
