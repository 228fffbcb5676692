package diskfile

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
)

const shareVerb = "hold-share"

// Start is Hold in a process of its own, which ends with the VM's disk. It can be repeated, and then replaces a holder that has died.
func (s Share) Start() (folder string, err error) {
	s.Data, err = filepath.Abs(s.Data)
	if err != nil {
		return "", err
	}
	s.Disk = nodeapi.Disk{VM: s.Disk.VM, Attached: s.Disk.Attached, Image: s.Disk.Image, Digest: s.Disk.Digest}
	text, err := json.Marshal(s)
	if err != nil {
		return "", err
	}
	holder := fileProcess(shareVerb, "--config="+os.DevNull, "--", string(text))
	folder, _, err = startDetached(holder)
	if err == nil {
		go holder.Wait() //nolint:errcheck // it only reaps the process, for a caller that lives on
	}
	return folder, err
}

// RunShareHolder is the whole life of the process that Start starts, given its argument.
func RunShareHolder(ctx context.Context, argument string) error {
	takeName(shareVerb)
	var s Share
	if err := json.Unmarshal([]byte(argument), &s); err != nil {
		return err
	}
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	h, err := s.join(ctx)
	if err != nil {
		return err
	}
	fmt.Print(h.request.Path)
	if !h.place.claim(fmt.Sprint(s.Disk.VM, s.Disk.Attached.UnixNano())) { // the VM has such a process already
		h.leave(ctx)
		sayReady(null)
		return nil
	}
	sayReady(null)
	// Nothing else would end this process if the node's folder were deleted. Its volume may only be unmounted, so an open file waits.
	node := &nodeClient{Data: s.Data, Files: []File{{DelaySeconds: hypervisor.ReconnectSeconds}}}
	h.hold(ctx, func() bool { return isGone(s.Data) && !h.mount.IsOpen() || node.fateWithoutNode() == Gone })
	if ctx.Err() == nil { // After a signal the VM goes on using the share, as after a kill.
		h.leave(ctx)
	}
	return nil
}
