package nodeapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"swarmboot/internal/disk/sharefs"
	"swarmboot/internal/platform/retry"
)

// This file has the call of a share's holder, which docs/formats/share.md describes.

// SharedDisk is the name of the image's own disk in a share. No part can have it.
const SharedDisk = "disk.img"

// Part is a file that belongs to the image of a VM's first disk.
type Part struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	Path string `json:"path,omitempty"` // once a command has mounted the share
}

// Part finds one of the VM's parts.
func (d Disk) Part(name string) (Part, bool) {
	if i := slices.IndexFunc(d.Parts, func(p Part) bool { return p.Name == name }); i >= 0 {
		return d.Parts[i], true
	}
	return Part{}, false
}

// WithShare returns the disk as it is once its share is mounted at that folder, or with "" nowhere.
func (d Disk) WithShare(folder string) Disk {
	d.Share, d.Parts = folder, slices.Clone(d.Parts)
	for i := range d.Parts {
		d.Parts[i].Path = ""
		if folder != "" {
			d.Parts[i].Path = folder + "/" + d.Parts[i].Name
		}
	}
	return d
}

// ShareUse makes a VM a user of a mounted share of its image.
type ShareUse struct {
	VM       string    `json:"vm"`
	Attached time.Time `json:"attached"` // tells the VM's disk from a later one
	Mount    string    `json:"mount"`    // its source, which no other mount has
	Path     string    `json:"path"`
	Owner    Owner     `json:"owner"` // of the files
	Mode     uint32    `json:"mode"`
}

// Sharer is a node that serves shares.
type Sharer interface {
	// Share refuses the call, or else returns the rest of it, which takes the link over.
	Share(context.Context, ShareUse) (func(ShareLink), error)
}

// ShareLink is the connection between a holder and the node, which lasts for as long as both do.
type ShareLink struct{ *net.UnixConn }

// A Word is one message on a ShareLink.
type Word byte

// A holder says Join, and may later say Leave. The node answers each.
const (
	Join    Word = 'j' // with the mount, if the holder has it
	Served  Word = 's' // with the mount
	NoMount Word = 'u' // neither has the mount
	Invalid Word = 'i' // the node cannot serve what it was sent
	Leave   Word = 'l'
	Left    Word = 'z'
)

// Say sends a word, and a mount unless that is nil.
func (l ShareLink) Say(word Word, m *sharefs.Mount) error {
	var rights []byte
	if m != nil {
		rights = syscall.UnixRights(m.Device, m.Table)
	}
	_, _, err := l.WriteMsgUnix([]byte{byte(word)}, rights, nil)
	return err
}

// Hear waits for a word. Any mount that comes with it is the caller's to close.
func (l ShareLink) Hear() (Word, *sharefs.Mount, error) {
	word, control := make([]byte, 1), make([]byte, syscall.CmsgSpace(2*4))
	_, length, _, _, err := l.ReadMsgUnix(word, control)
	if err != nil {
		return 0, nil, err
	}
	var sent []int
	if messages, _ := syscall.ParseSocketControlMessage(control[:length]); len(messages) > 0 {
		sent, _ = syscall.ParseUnixRights(&messages[0]) // any other message has none
	}
	if len(sent) == 2 {
		return Word(word[0]), &sharefs.Mount{Device: sent[0], Table: sent[1]}, nil
	}
	for _, fd := range sent {
		_ = syscall.Close(fd) // it goes even with an error
	}
	return Word(word[0]), nil, nil
}

// Await is Hear that ends with ctx, and leaves the link usable.
func (l ShareLink) Await(ctx context.Context) (Word, *sharefs.Mount, error) {
	cut := make(chan struct{})
	stop := context.AfterFunc(ctx, func() { _ = l.SetReadDeadline(time.Now()); close(cut) }) // a closed link wakes its reader too
	word, m, err := l.Hear()
	if !stop() {
		<-cut
		_ = l.SetReadDeadline(time.Time{})
	}
	return word, m, err
}

// Ask says a word, and awaits the answer.
func (l ShareLink) Ask(ctx context.Context, word Word, m *sharefs.Mount) (_ Word, _ *sharefs.Mount, err error) {
	err = l.Say(word, m)
	if err == nil {
		word, m, err = l.Await(ctx)
	}
	if err != nil {
		return 0, nil, retry.Later(NodeDown.Errorf("the node did not answer: %w", err))
	}
	return word, m, nil
}

// Share opens a link.
func (c Client) Share(ctx context.Context, s ShareUse) (ShareLink, error) {
	body, err := json.Marshal(s)
	if err != nil {
		return ShareLink{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node/"+protocol+"/share", bytes.NewReader(body))
	if err != nil {
		return ShareLink{}, err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "unix", Socket(c.Data))
	if err != nil {
		return ShareLink{}, c.explainSilence(err)
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var response *http.Response
	err = request.Write(conn)
	if err == nil {
		response, err = http.ReadResponse(bufio.NewReader(conn), request) // the node says no more until it has heard a word
	}
	if err != nil {
		conn.Close()
		return ShareLink{}, c.explainSilence(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		defer conn.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxRequest))
		return ShareLink{}, parseFailure(text, response.StatusCode)
	}
	return ShareLink{conn.(*net.UnixConn)}, nil
}

func serveShare(n Sharer) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		in, err := decode[ShareUse](w, r)
		var rest func(ShareLink)
		if err == nil {
			rest, err = n.Share(r.Context(), *in)
		}
		if err != nil {
			reply(w, nil, err)
			return
		}
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			reply(w, nil, retry.Later(err))
			return
		}
		defer conn.Close()
		_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
		if unix, ok := conn.(*net.UnixConn); ok && errors.Join(err, conn.SetDeadline(time.Time{})) == nil {
			rest(ShareLink{unix})
		}
	}
}
