package kubernetes

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// sectorGuest is a boot sector that prints # on the serial port, waits for a byte there, prints @, and resets the machine.
// So a guest that has resumed prints only @.
const sectorGuest = "\xba\xf8\x03\xb0#\xee" + "\xba\xfd\x03\xec\xa8\x01\x74\xfb" + "\xba\xf8\x03\xb0@\xee" + "\xba\xf9\x0c\xb0\x06\xee\xf4"

func TestAPodResumesASnapshotOnlyOnItsOwnUnwrittenDisk(t *testing.T) {
	t.Parallel()
	qemu := filepath.Join(must.Get(os.UserCacheDir()), "swarmboot-qemu", "qemu-system-x86_64")
	if _, err := os.Stat(qemu); err != nil && (os.Getenv("CI") == "" || runtime.GOARCH != "amd64") {
		t.Skip("needs test/linuxguest/get-qemu to have run")
	}
	h := newHost(t)
	disk, file, console := make([]byte, 4*mib), filepath.Join(h.Dir, "sector.raw"), filepath.Join(h.Dir, "console")
	copy(disk, sectorGuest)
	copy(disk[510:], "\x55\xaa")
	must.Pass(t, os.WriteFile(file, disk, 0o600))
	h.run("publish", file, "--name", "a-base", "--force-raw")
	machine := []string{"--", qemu, "-nodefaults", "-display", "none", "-no-reboot", "-m", "64"}
	h.run(append(append([]string{"snapshot", "a-base", "--name", "a-snapshot", "--ready", `grep -q "#" ` + console}, machine...), "-serial", "file:"+console, "-drive", "{drive}")...)

	// expect runs a guest, and presses keys for it.
	expect := func(v volume, flags, options string, code int, want string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		args := append(append(strings.Fields("run "+flags+" "+v.TargetPath), machine...), strings.Fields("-serial stdio "+options)...)
		cmd := exec.CommandContext(ctx, rigtest.Program(t, "swarmboot/cmd/swarmboot-csi"), args...)
		var console, said bytes.Buffer
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(bytes.Repeat([]byte("\n"), mib)), &console, &said
		cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setsid: true}, time.Minute
		err := cmd.Run()
		if cmd.ProcessState.ExitCode() != code || code == 0 && console.String() != want || code != 0 && (console.Len() > 0 || !strings.Contains(said.String(), want)) {
			t.Errorf("%s %s: got %v, and not %d with %q. The guest printed %q, after: %s", flags, options, err, code, want, &console, &said)
		}
	}
	v, other := h.volume("image=a-snapshot").publish(), h.volume("image=a-base").publish()
	expect(v, "", "-drive {drive}", 0, "@")
	expect(v, "--boot", "-drive {drive}", 0, "#@")
	expect(other, "", "-drive {drive}", 0, "#@")
	expect(v, "", "-drive {drive} -smp 2", 2, "cannot resume")
	expect(v, "", "-drive if=virtio,format=raw,file=nbd+unix:///?socket="+other.path("sockets/disk.sock"), 2, "not given the job's disk")
	expect(v, "", "-drive {drive} -kernel {part:kernel}", 2, "has no part")
	expect(v, "", "-drive file={file}", 2, "no {file}")
	expect(h.claim("a-snapshot").publish(), "", "-drive {drive}", 2, "not a writable volume")
	twin := h.volume("image=a-snapshot").publish()
	twinDrive := "-drive if=virtio,format=raw,file=nbd+unix:///?socket=" + twin.path("sockets/disk.sock")
	expect(v, "", twinDrive, 2, "not given the job's disk")
	expect(v, "", twinDrive+" -drive {drive}", 2, "cannot resume")
	expect(h.volume("image=a-snapshot", "size=1Gi").publish(), "", "-drive {drive}", 2, "cannot resume")
	v.write(written)
	expect(v, "", "-drive {drive}", 2, "has been written to")
}
