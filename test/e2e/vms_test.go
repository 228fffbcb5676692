package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// imageOptions turns the argument of QEMU's -drive into that of its tools' --image-opts.
func imageOptions(drive string) string {
	return strings.Replace(drive, "if=virtio,werror=report,rerror=report,format=", "driver=", 1)
}

func TestAttachOptionsAndFormats(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data, block := o.publish("rc", "gen:16MiB"), bytes.Repeat([]byte{7}, mib)

	if err := dial(t, o.run("attach rc --vm ro --read-only")).WriteAt(block, 0); !errors.Is(err, nbd.EPERM) {
		t.Errorf("writing to a read-only disk: %v", err)
	}
	limited, large := dial(t, o.run("attach rc --vm limited --overlay-limit 4MiB")), dial(t, o.run("attach rc --vm large --size 1GiB"))
	expect(t, large, 15*mib, append(data[15*mib:], make([]byte, mib)...))
	var full error
	for at := int64(0); at < 8*mib; at += mib {
		full = limited.WriteAt(block, at)
		must.Pass(t, large.WriteAt(block, 1<<30-mib-at))
	}
	if !errors.Is(full, nbd.ENOSPC) || large.Size() != 1<<30 {
		t.Errorf("past the limit, a write gave %v; the large disk has %d bytes", full, large.Size())
	}
	expect(t, limited, 0, block)

	owner := os.Getuid()
	if owner == 0 {
		owner = 4321
	}
	attach := fmt.Sprint("attach rc --vm vm --socket-owner ", owner)
	var disk struct {
		Socket   string
		Blockdev json.RawMessage
	}
	must.Pass(t, json.Unmarshal([]byte(o.run(attach+" --format json", `"reconnect-delay"`)), &disk))
	var socket syscall.Stat_t
	if must.Pass(t, syscall.Stat(disk.Socket, &socket)); int(socket.Uid) != owner || socket.Mode&0o77 != 0 {
		t.Errorf("the socket has owner %d and mode %o", socket.Uid, socket.Mode)
	}
	must.Pass(t, xml.Unmarshal([]byte(o.run(attach+" --format libvirt", `socket="`+disk.Socket+`"`, "<reconnect delay=")), new(struct{})))
	tool(t, "qemu-img", "compare", o.path("rc.raw"), "json:"+string(disk.Blockdev))
	tool(t, "qemu-img", "compare", "--image-opts", "driver=file,filename="+o.path("rc.raw"), imageOptions(o.run(attach+" --format qemu", "reconnect-delay=")))
}

func TestListingKeepingAndDetaching(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := o.publish("rc", "gen:16MiB")
	o.run("attach rc --vm leaked")
	disk := dial(t, o.run("attach rc --vm failed"))
	copy(data[512:], bytes.Repeat([]byte("evidence"), mib/8))
	must.Pass(t, disk.WriteAt(data[512:512+mib], 512))

	expect(t, disk, 0, data) // and so the host holds the image

	o.run("vms", "leaked", "failed")
	vms := runJSON[[]nodeapi.Disk](o, "vms")
	if len(vms) != 2 || vms[0].Clients != 1 || vms[0].OverlayBytes < mib || vms[1].Clients != 0 || time.Since(vms[1].Attached) > time.Hour {
		t.Errorf("vms lists %+v", vms)
	}

	must.Pass(t, o.Origins.Kill())
	o.fails("detach failed", 75, "--force")
	expect(t, disk, 0, data)
	tool(t, "qemu-img", "convert", "-f", "raw", "-O", "raw", o.run("detach failed --force --keep"), o.path("copy"))
	if copied, err := os.ReadFile(o.path("copy")); err != nil || !bytes.Equal(copied, data) {
		t.Errorf("the kept disk's copy differs: %v", err)
	}
	o.run("detach failed")
	o.fails("attach rc --vm failed", 1, "was kept")
	for _, vm := range []string{"failed --discard", "failed --discard", "leaked", "never"} {
		o.run("detach " + vm)
	}
	if left, err := os.ReadDir(o.path("h/0/vms")); err != nil || len(left) != 2 || left[0].Name() != ".mark" || left[1].Name() != ".probe" {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

// This asserts a deadline, so it runs alone.
func TestARestartPausesQEMUBrieflyAndLosesNothing(t *testing.T) {
	tool(t, "qemu-io", "--version")
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:64MiB")
	// With this cache mode QEMU never flushes, so the writes are only acknowledged.
	qemu := probe.Command(t.Context(), "qemu-io", "--cache=unsafe", "--image-opts", imageOptions(o.run("attach rc --vm vm --format qemu")))
	input, inErr := qemu.StdinPipe()
	output, outErr := qemu.StdoutPipe()
	qemu.Stderr = qemu.Stdout
	must.Pass(t, errors.Join(inErr, outErr, qemu.Start()))
	defer func() { must.Pass(t, errors.Join(input.Close(), qemu.Wait())) }()
	replies := bufio.NewReader(output)
	_, err := replies.ReadString('>')
	must.Pass(t, err)

	const blocks = 1000
	var longest time.Duration
	do := func(verb string, n int) {
		began := time.Now()
		fmt.Fprintf(input, "%s -P %d %dk 64k\n", verb, n%251, n%blocks*64)
		if reply, err := replies.ReadString('>'); err != nil || !strings.Contains(reply, "65536/65536") || strings.Contains(reply, "failed") {
			t.Fatalf("%s %d: %s %v", verb, n, reply, err)
		}
		longest = max(longest, time.Since(began))
	}
	written := 0
	for _, end := range []func(rig.Group) error{rig.Group.Stop, rig.Group.Kill} {
		restarted := make(chan error, 1)
		time.AfterFunc(100*time.Millisecond, func() { restarted <- errors.Join(end(o.Hosts), o.Hosts.Start()) })
		for done := false; !done; written++ {
			done = len(restarted) > 0
			do("write", written)
		}
		must.Pass(t, <-restarted)
		for n := max(0, written-blocks); n < written; n++ {
			do("read", n)
		}
	}
	if t.Logf("the longest pause in %d writes was %v", written, longest); longest >= 2*time.Second {
		t.Error("want under 2 s")
	}
}
