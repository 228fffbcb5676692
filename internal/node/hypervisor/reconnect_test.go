package hypervisor

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/test/must"
)

func qemuOfVersion(t *testing.T, version string) string {
	path := filepath.Join(t.TempDir(), "qemu-system-x86_64")
	must.Pass(t, os.WriteFile(path, []byte("#!/bin/sh\necho QEMU emulator version "+version+"\n"), 0o700))
	return path
}

func TestAChardevReconnectsInItsQEMUsWords(t *testing.T) {
	const socket, chardev = "/a,reconnect=5/x.vblk", "socket,path=/a,,reconnect=5/x.vblk,id=disk"
	for _, c := range []struct{ version, given, want string }{
		{"7.2.19", "", ",reconnect=1"},
		{"9.1.3", ",reconnect-ms=1500", ",reconnect=2"},
		{"9.2.0", "", ",reconnect-ms=100"},
		{"10.2.1", ",reconnect=3", ",reconnect-ms=3000"},
		{"11.0.4", ",reconnect=0", ",reconnect-ms=0"},
	} {
		command := []string{"timeout", "9", qemuOfVersion(t, c.version), "-chardev", "socket,path=/other,reconnect=1", "-chardev"}
		got := must.Get(WithReconnection(t.Context(), append(command, chardev+c.given), socket))
		if !slices.Equal(got, append(command, chardev+c.want)) {
			t.Errorf("QEMU %s with %q got %q", c.version, c.given, got)
		}
	}
}

func TestACommandIsLeftAloneUnlessItsQEMUIsKnown(t *testing.T) {
	for name, start := range map[string][]string{
		"a script":    {"./test.sh"},
		"a container": {"docker", "run", "image", qemuOfVersion(t, "10.2.0")},
		"no version":  {qemuOfVersion(t, "unknown")},
	} {
		command := slices.Concat(start, []string{"-chardev", "socket,path=/x.vblk,reconnect=1"})
		got, err := WithReconnection(t.Context(), command, "/x.vblk")
		if !slices.Equal(got, command) || (err != nil) != (name == "no version") {
			t.Errorf("%s became %q, %v", name, got, err)
		}
	}
}
