package kube

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	registration "k8s.io/kubelet/pkg/apis/pluginregistration/v1"

	"swarmboot/internal/node/nodeapi"
)

// Name is the driver's name in a cluster.
const Name = "swarmboot"

// Config is what the driver and the holder need. Both must see each folder at the path that the node or the kubelet has for it.
type Config struct {
	Data     string // the node's folder
	Kubelet  string // the kubelet's folder
	NodeName string // the host's name in the cluster
	Grants   Grants
	Version  string
	Log      *slog.Logger
}

// Socket is where the kubelet finds the driver.
func (c Config) Socket() string { return filepath.Join(c.Kubelet, "plugins_registry", Name+".sock") }

func (c Config) folder(name string) string { return filepath.Join(c.Kubelet, "plugins", Name, name) }

// Serve runs the driver until ctx ends. It leaves every volume as it is.
func Serve(ctx context.Context, c Config) error {
	shares, err := openShares(c)
	if err != nil {
		return err
	}
	listener, err := nodeapi.Listen(c.Socket(), nil)
	if err != nil {
		return err
	}
	running, stop := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop(nil)
	s := &service{config: c, refused: stop, volumes: &volumes{node: shares.node, records: shares.records, shares: shares, grants: c.Grants, log: c.Log}}
	server := grpc.NewServer(grpc.WaitForHandlers(true))
	csi.RegisterIdentityServer(server, s)
	csi.RegisterNodeServer(server, s)
	registration.RegisterRegistrationServer(server, s)
	tasks.Go(func() { shares.follow(running) })
	tasks.Go(func() { s.volumes.sweep(running) })
	tasks.Go(func() { stop(server.Serve(listener)) })
	c.Log.Info("serving", "socket", c.Socket(), "version", c.Version)
	<-running.Done()
	server.Stop()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// Hold keeps the volumes' shared files alive until ctx ends, for the times when the node and the driver are both away.
func Hold(ctx context.Context, c Config) error {
	shares, err := openShares(c)
	if err == nil {
		shares.follow(ctx)
	}
	return err
}

func openShares(c Config) (*shares, error) {
	s := &shares{node: nodeapi.Client{Data: c.Data}, records: records(c.folder("volumes")), folder: c.folder("shares"), log: c.Log, held: map[string]share{}}
	if err := os.MkdirAll(string(s.records), 0o700); err != nil {
		return nil, err
	}
	// The kubelet makes the folder open to all for the holder's pod, and whoever reaches a share may read it.
	return s, os.Chmod(c.folder(""), 0o700)
}
