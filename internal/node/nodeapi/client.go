package nodeapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/retry"
)

// noVM is a name that no VM can have.
const noVM = "-"

// attachToCommit is another name of the call attach. A node that cannot vouch for a job's disk lacks it, and so says that it is of another release.
const attachToCommit = "attach-to-commit"

// Client is the Node that runs on the data folder Data.
type Client struct {
	Data string
	// Protocol is by default the one of this release's commands. Whoever only watches a node can give "v1", which every release speaks.
	Protocol string
	timeout  time.Duration // 0 = Timeout
}

// Status implements Node.
func (c Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, "status", nil)
}

// Disks implements Node.
func (c Client) Disks(ctx context.Context) ([]Disk, error) {
	return call[[]Disk](ctx, c, http.MethodGet, "disks", nil)
}

// Disk implements Node.
func (c Client) Disk(ctx context.Context, vm string) (*Disk, error) {
	return call[*Disk](ctx, c, http.MethodGet, "disks/"+url.PathEscape(vm), nil)
}

// Attach implements Node.
func (c Client) Attach(ctx context.Context, a Attach) (Disk, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, a.Wait()+longestCall, ErrGaveUp)
	defer cancel()
	if a.Commits {
		return longCall[Disk](ctx, c, http.MethodPost, attachToCommit, a)
	}
	return longCall[Disk](ctx, c, http.MethodPost, "attach", a)
}

// Start implements Node.
func (c Client) Start(ctx context.Context, s Start) (Disk, error) {
	return call[Disk](ctx, c, http.MethodPost, "start", s)
}

// FileFailed implements Node.
func (c Client) FileFailed(ctx context.Context, f FileFailure) (Disk, error) {
	return call[Disk](ctx, c, http.MethodPost, "file-failed", f)
}

// Detach implements Node.
func (c Client) Detach(ctx context.Context, d Detach) (Detached, error) {
	return call[Detached](ctx, c, http.MethodPost, "detach", d)
}

// GivenUp implements Node.
func (c Client) GivenUp(ctx context.Context, id string) (bool, error) {
	return call[bool](ctx, c, http.MethodGet, "given-up/"+url.PathEscape(id), nil)
}

// Drain implements Node.
func (c Client) Drain(ctx context.Context, d Drain) (Drained, error) {
	return call[Drained](ctx, c, http.MethodPost, "drain", d)
}

// Warm implements Node.
func (c Client) Warm(ctx context.Context, w Warm) (Warmed, error) {
	return longCall[Warmed](ctx, c, http.MethodPost, "warm", w)
}

// Dial opens a connection to the node.
func (c Client) Dial(ctx context.Context) (net.Conn, error) {
	return network.Dial(ctx, "unix", Socket(c.Data))
}

// exchange is one request and its reply, for as long as they take.
func exchange[Out any](ctx context.Context, c Client, method, name string, in any) (out Out, err error) {
	response, err := c.send(ctx, method, name, in)
	if err != nil {
		return out, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&out)
	if text := response.Trailer.Get(failureTrailer); text != "" {
		return out, parseFailure([]byte(text), response.StatusCode)
	} else if err != nil {
		return out, retry.Later(NodeDown.Errorf("the node's reply broke off: %w", err))
	}
	return out, nil
}

// send returns the reply to a request that has succeeded, with its body unread.
func (c Client) send(ctx context.Context, method, name string, in any) (_ *http.Response, err error) {
	if err := CheckSocketPath(Socket(c.Data)); err != nil {
		return nil, err
	}
	var body []byte
	if in != nil {
		body, err = json.Marshal(in)
		if err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://node/"+cmp.Or(c.Protocol, protocol)+"/"+name, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if in != nil { // a stopped node must not find a command in its socket, and carry it out long after we have given up
		request.Header.Set("Expect", "100-continue")
	}
	transport := &http.Transport{
		DisableKeepAlives: true, ExpectContinueTimeout: longestCall,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return c.Dial(ctx) },
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, c.explainSilence(err)
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxRequest))
	return nil, parseFailure(text, response.StatusCode)
}

// explainSilence describes a request that got no reply.
func (c Client) explainSilence(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("only root, the node's user and its --control-group may control it: %w", err)
	}
	return retry.Later(NodeDown.Errorf("no node answers for the data folder %s: %w", c.Data, err))
}

func parseFailure(text []byte, status int) error {
	var f failure
	if json.Unmarshal(text, &f) != nil { // the HTTP server's own refusal
		f.Error.Code, f.Error.Message = Failed, strings.TrimSpace(string(text))
	}
	if status == http.StatusNotFound {
		return retry.Later(UnknownCall.Errorf("the node is of another release than this command, and does not speak its protocol %s: "+
			"restart the node to finish its upgrade, or use the node's own program", protocol))
	}
	err := f.Error.Code.Errorf("%s", f.Error.Message)
	if status == http.StatusServiceUnavailable || f.Error.Retry {
		err = retry.Later(err)
	}
	return err
}
