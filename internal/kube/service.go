package kube

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	registration "k8s.io/kubelet/pkg/apis/pluginregistration/v1"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// service answers the kubelet. It registers the driver too, so that the pod needs no second program for that.
type service struct {
	csi.UnimplementedIdentityServer
	csi.UnimplementedNodeServer
	registration.UnimplementedRegistrationServer
	config  Config
	volumes *volumes
	refused context.CancelCauseFunc
}

// GetInfo leaves out the endpoint, so the kubelet goes on with the socket on which it asked.
func (*service) GetInfo(context.Context, *registration.InfoRequest) (*registration.PluginInfo, error) {
	return &registration.PluginInfo{Type: registration.CSIPlugin, Name: Name, SupportedVersions: []string{"1.0.0"}}, nil
}

// NotifyRegistrationStatus ends a driver that the kubelet has refused, so that its pod shows the failure.
func (s *service) NotifyRegistrationStatus(_ context.Context, r *registration.RegistrationStatus) (*registration.RegistrationStatusResponse, error) {
	if r.GetPluginRegistered() {
		s.config.Log.Info("registered with the kubelet")
	} else {
		s.refused(errors.New("the kubelet has refused the driver: " + r.GetError()))
	}
	return &registration.RegistrationStatusResponse{}, nil
}

func (s *service) GetPluginInfo(context.Context, *csi.GetPluginInfoRequest) (*csi.GetPluginInfoResponse, error) {
	return &csi.GetPluginInfoResponse{Name: Name, VendorVersion: s.config.Version}, nil
}

func (*service) GetPluginCapabilities(context.Context, *csi.GetPluginCapabilitiesRequest) (*csi.GetPluginCapabilitiesResponse, error) {
	return &csi.GetPluginCapabilitiesResponse{}, nil
}

func (s *service) Probe(ctx context.Context, _ *csi.ProbeRequest) (*csi.ProbeResponse, error) {
	if _, err := s.volumes.node.Status(ctx); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &csi.ProbeResponse{}, nil
}

func (s *service) NodeGetInfo(context.Context, *csi.NodeGetInfoRequest) (*csi.NodeGetInfoResponse, error) {
	return &csi.NodeGetInfoResponse{NodeId: s.config.NodeName}, nil
}

func (*service) NodeGetCapabilities(context.Context, *csi.NodeGetCapabilitiesRequest) (*csi.NodeGetCapabilitiesResponse, error) {
	return &csi.NodeGetCapabilitiesResponse{}, nil
}

func (s *service) NodePublishVolume(ctx context.Context, r *csi.NodePublishVolumeRequest) (*csi.NodePublishVolumeResponse, error) {
	p, v, err := readRequest(r)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.volumes.publish(ctx, p, v); err != nil {
		s.config.Log.Warn("a pod got no volume", "namespace", p.namespace, "pod", p.name, "err", err)
		return nil, withCode(err)
	}
	return &csi.NodePublishVolumeResponse{}, nil
}

func readRequest(r *csi.NodePublishVolumeRequest) (p pod, v volume, err error) {
	mode := r.GetVolumeCapability().GetAccessMode().GetMode()
	v = volume{ID: r.GetVolumeId(), Attributes: authorsOwn(r.GetVolumeContext())}
	v.ReadOnly = r.GetReadonly() || mode == csi.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY || mode == csi.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY
	v.Target, err = resolveTarget(v.ID, r.GetTargetPath())
	switch {
	case err != nil:
		return p, v, err
	case r.GetVolumeCapability().GetMount() == nil:
		return p, v, errors.New("the volume must have the volumeMode Filesystem")
	}
	p, err = podOf(r.GetVolumeContext(), r.GetTargetPath())
	if err == nil && !v.ReadOnly && !isInline(r.GetVolumeContext()) {
		err = errors.New("a disk's writes end with its pod, so a PersistentVolume must be ReadOnlyMany: for a writable disk, put a csi volume in the pod")
	}
	return p, v, err
}

// resolveTarget returns a target as the kernel lists it among the mounts.
func resolveTarget(id, target string) (string, error) {
	if id == "" || !filepath.IsAbs(target) {
		return "", errors.New("the call needs a volume's ID and an absolute target path")
	}
	return diskfile.Resolve(target)
}

func (s *service) NodeUnpublishVolume(ctx context.Context, r *csi.NodeUnpublishVolumeRequest) (*csi.NodeUnpublishVolumeResponse, error) {
	target, err := resolveTarget(r.GetVolumeId(), r.GetTargetPath())
	switch {
	case errors.Is(err, fs.ErrNotExist): // the sweep ends such a volume
	case err != nil:
		return nil, status.Error(codes.InvalidArgument, err.Error())
	default:
		if err := s.volumes.unpublish(ctx, keyOf(target), func(v volume) bool { return v.ID == r.GetVolumeId() }); err != nil {
			return nil, withCode(err)
		}
	}
	return &csi.NodeUnpublishVolumeResponse{}, nil
}

// withCode gives an error the code that the kubelet shows in the pod's events.
func withCode(err error) error {
	code := codes.Internal
	switch {
	case status.Code(err) != codes.Unknown:
		return err
	case errors.Is(err, nodeapi.UnknownCall) || errors.Is(err, nodeapi.BadRequest) && strings.Contains(err.Error(), `name "socket_folder"`): // as 0.6.0 refuses
		return status.Error(codes.Unavailable, "this host's node is older than the driver, and cannot serve volumes: upgrade the node")
	case retry.Worthwhile(err):
		code = codes.Unavailable
	case errors.Is(err, nodeapi.NoImage):
		code = codes.NotFound
	case errors.Is(err, nodeapi.BadRequest):
		code = codes.InvalidArgument
	}
	return status.Error(code, err.Error())
}
