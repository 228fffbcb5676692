package kubernetes

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"

	"swarmboot/internal/kube"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// provisioner lets csi-sanity publish volumes, which it does only for a driver that can create them. In a cluster, a pod's author does that.
// It passes every call of the node service on to the driver.
type provisioner struct {
	csi.UnimplementedIdentityServer
	csi.UnimplementedControllerServer
	csi.UnimplementedNodeServer
	driver csi.NodeClient
}

func (provisioner) GetPluginCapabilities(context.Context, *csi.GetPluginCapabilitiesRequest) (*csi.GetPluginCapabilitiesResponse, error) {
	service := &csi.PluginCapability_Service{Type: csi.PluginCapability_Service_CONTROLLER_SERVICE}
	return &csi.GetPluginCapabilitiesResponse{Capabilities: []*csi.PluginCapability{{Type: &csi.PluginCapability_Service_{Service: service}}}}, nil
}

func (provisioner) ControllerGetCapabilities(context.Context, *csi.ControllerGetCapabilitiesRequest) (*csi.ControllerGetCapabilitiesResponse, error) {
	call := &csi.ControllerServiceCapability_RPC{Type: csi.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME}
	return &csi.ControllerGetCapabilitiesResponse{Capabilities: []*csi.ControllerServiceCapability{{Type: &csi.ControllerServiceCapability_Rpc{Rpc: call}}}}, nil
}

func (provisioner) CreateVolume(_ context.Context, r *csi.CreateVolumeRequest) (*csi.CreateVolumeResponse, error) {
	attributes := podAttributes("team-a", "sanity")
	attributes["image"] = "a-1"
	return &csi.CreateVolumeResponse{Volume: &csi.Volume{VolumeId: r.GetName(), VolumeContext: attributes}}, nil
}

func (provisioner) DeleteVolume(context.Context, *csi.DeleteVolumeRequest) (*csi.DeleteVolumeResponse, error) {
	return &csi.DeleteVolumeResponse{}, nil
}

func (p provisioner) NodeGetInfo(ctx context.Context, r *csi.NodeGetInfoRequest) (*csi.NodeGetInfoResponse, error) {
	return p.driver.NodeGetInfo(ctx, r)
}

func (p provisioner) NodeGetCapabilities(ctx context.Context, r *csi.NodeGetCapabilitiesRequest) (*csi.NodeGetCapabilitiesResponse, error) {
	return p.driver.NodeGetCapabilities(ctx, r)
}

func (p provisioner) NodePublishVolume(ctx context.Context, r *csi.NodePublishVolumeRequest) (*csi.NodePublishVolumeResponse, error) {
	return p.driver.NodePublishVolume(ctx, r)
}

func (p provisioner) NodeUnpublishVolume(ctx context.Context, r *csi.NodeUnpublishVolumeRequest) (*csi.NodeUnpublishVolumeResponse, error) {
	return p.driver.NodeUnpublishVolume(ctx, r)
}

func TestTheDriverPassesCSISanity(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	socket, folder := filepath.Join(h.kubelet, "provisioner.sock"), filepath.Join(h.kubelet, "pods", "sanity", "volumes")
	server, p := grpc.NewServer(), provisioner{driver: h.NodeClient}
	csi.RegisterIdentityServer(server, p)
	csi.RegisterControllerServer(server, p)
	csi.RegisterNodeServer(server, p)
	go server.Serve(must.Get(net.Listen("unix", socket))) //nolint:errcheck // csi-sanity would fail
	defer server.Stop()
	must.Pass(t, os.MkdirAll(folder, 0o750))

	for _, run := range []struct{ service, socket, passed string }{
		{"Identity Service", kube.Config{Kubelet: h.kubelet}.Socket(), "3"},
		{"Node Service", socket, "10"},
	} {
		cmd := exec.CommandContext(t.Context(), rigtest.Program(t, "github.com/kubernetes-csi/csi-test/v5/cmd/csi-sanity"), "-ginkgo.no-color",
			"-ginkgo.focus", run.service, "-csi.endpoint", "unix://"+run.socket, "-csi.mountdir", folder+"/d", "-csi.stagingdir", folder+"/staging")
		cmd.Dir = h.kubelet
		if out, err := cmd.CombinedOutput(); err != nil || !regexp.MustCompile(`\b`+run.passed+` Passed \| 0 Failed`).Match(out) {
			t.Errorf("%s: %v\n%s", run.service, err, out)
		}
	}
	h.expectNothingLeft()
}
