package nodeapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// FollowEvery is how often a node writes to whoever follows a disk.
const FollowEvery = time.Second

// followDisk writes a line each FollowEvery until the caller goes. A line has the disk, or is empty if that has not changed.
func followDisk(n Node, w http.ResponseWriter, r *http.Request) {
	for last := []byte(nil); ; {
		disk, err := n.Disk(r.Context(), r.PathValue("vm"))
		if err != nil {
			if last == nil {
				reply(w, nil, err)
			}
			return
		}
		line, _ := json.Marshal(disk) // it is plain data
		if !bytes.Equal(line, last) {
			last = line
			_, _ = w.Write(line) // the flush fails too
		}
		_, _ = w.Write([]byte("\n"))
		if http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-time.After(FollowEvery - time.Duration(time.Now().UnixNano())%FollowEvery): // all followers share one wake-up
		case <-r.Context().Done():
			return
		}
	}
}

// Follow sends a VM's disk, which may be nil, at once and then each FollowEvery, for as long as one run of the node answers.
// It closes the channel after that, or once ctx has ended.
func (c Client) Follow(ctx context.Context, vm string) <-chan *Disk {
	news := make(chan *Disk)
	go func() {
		defer close(news)
		response, err := c.send(ctx, http.MethodGet, "disks/"+url.PathEscape(vm)+"?follow", nil)
		if err != nil {
			return
		}
		defer response.Body.Close()
		var disk *Disk
		for lines := bufio.NewReader(response.Body); ; {
			line, err := lines.ReadBytes('\n')
			if len(line) > 1 && err == nil {
				disk = nil // the receiver keeps the last
				err = json.Unmarshal(line, &disk)
			}
			if err != nil {
				return
			}
			select {
			case news <- disk:
			case <-ctx.Done():
				return
			}
		}
	}()
	return news
}
