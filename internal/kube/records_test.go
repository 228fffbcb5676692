package kube

import (
	"reflect"
	"testing"

	"swarmboot/test/must"
)

// The driver of 0.7.0 wrote the record. A later one must find it by its target, or the pod's disk would stay for ever.
func TestAVolumesRecordOfVersion1Opens(t *testing.T) {
	want := volume{
		ID: "csi-1", Target: "/var/lib/kubelet/pods/1/volumes/kubernetes.io~csi/disk/mount", PodFolder: "/var/lib/kubelet/pods/1",
		VM: "k8s.team-a.job.d462fba4d86c86981a77", ReadOnly: true, Attributes: map[string]string{"image": "rc1"},
	}
	got, err := records("testdata/v1").load(keyOf(want.Target))
	must.Pass(t, err)
	if !reflect.DeepEqual(got, &want) || keyIn(want.VM) != keyOf(want.Target) {
		t.Errorf("got %+v", got)
	}
}
