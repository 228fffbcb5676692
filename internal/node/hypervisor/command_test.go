package hypervisor

import (
	"strings"
	"testing"
)

func TestQEMUIsFoundBehindWrappersAndNotInValues(t *testing.T) {
	type found struct {
		at     int
		direct bool
	}
	for line, want := range map[string]found{
		"kvm disk.raw": {0, true}, "timeout 5 kvm -m 1": {2, true}, "sudo -g kvm -u q /bin/qemu-kvm -m 1": {5, true},
		"env Q=/bin/qemu-kvm -i sh": {-1, false}, "ip netns exec a qemu-system-x86_64 -m 1": {4, false},
		"./job --accel kvm --fast": {-1, false}, "ls -l /bin/qemu-kvm": {-1, false},
	} {
		if at, direct := FindQEMU(strings.Fields(line)); (found{at, direct}) != want {
			t.Errorf("%s: got %d and %v, want %v", line, at, direct, want)
		}
	}
}
