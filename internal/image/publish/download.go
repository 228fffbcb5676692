package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/platform/retry"
)

const (
	// A download is given up after this many connections in a row bring nothing new. The pauses between them double.
	maxSetbacks = 8
	// Servers make ETags from a file's time in seconds, so a file this young can change without getting a new one.
	settleTime = 2 * time.Second
)

var errChanged = errors.New("the file changed on the server during the download")

// A download is a file on a web server, read once from its start over as many connections as that takes.
//
// It ends cleanly only when something proves it whole and of one version. A checksum proves both. Without one, the
// server must state the length, and a reply made after the last byte arrived must bear the same tag or the same bytes.
type download struct {
	*resource
	ctx    context.Context
	summed bool // the caller checks the whole against a checksum

	offset  int64
	soFar   xxh3.Hasher
	version version // under which all bytes before offset were read
	waited  bool    // for a young file to settle
	proven  bool

	reply *response // nil between connections
}

// version tells one content of a file from another.
type version struct {
	size int64  // -1 if unknown
	tag  string // empty if the server gives nothing that every write would change
}

func newDownload(ctx context.Context, from *resource, summed bool) *download {
	return &download{resource: from, ctx: ctx, summed: summed, version: version{size: -1}}
}

// Read goes on after any failure that may pass.
func (d *download) Read(p []byte) (int, error) {
	backoff := retry.Backoff{Pause: d.firstPause}
	for setbacks := 1; ; setbacks++ {
		n, err := d.advance(p)
		if err == nil {
			return n, nil
		}
		d.hangUp()
		var pause time.Duration
		switch {
		case !retry.Worthwhile(err):
			return n, err
		case n > 0:
			return n, nil
		case setbacks == maxSetbacks:
			return 0, fmt.Errorf("%d tries in a row got no further than byte %d: %w", setbacks, d.offset, err)
		case setbacks > 1:
			pause = backoff.Next()
		}
		if told, ok := errors.AsType[*waitError](err); ok {
			if told.pause > maxPause {
				return 0, err
			}
			pause = max(pause, told.pause)
		}
		if !retry.Sleep(d.ctx, pause) {
			return 0, d.ctx.Err()
		}
	}
}

func (d *download) hangUp() {
	if d.reply != nil {
		d.reply.close()
		d.reply = nil
	}
}

func (d *download) allArrived() bool { return d.offset == d.version.size }

// advance uses one connection.
func (d *download) advance(p []byte) (int, error) {
	if d.reply == nil && !d.proven {
		err := d.connect()
		if err != nil && d.allArrived() && !errors.Is(err, errChanged) {
			return 0, fmt.Errorf("asking whether the file changed during the download, which --sha256 makes needless: %w", err)
		} else if err != nil {
			return 0, err
		}
	}
	if d.proven {
		return 0, io.EOF
	}
	n, err := d.reply.Read(p)
	_, _ = d.soFar.Write(p[:n])
	d.offset += int64(n)
	ended := err == io.EOF //nolint:errorlint // only the bare value means a clean end
	switch {
	case d.version.size >= 0 && d.offset > d.version.size:
		return 0, errChanged
	case d.summed && (d.allArrived() || ended && d.version.size < 0 && d.reply.StatusCode == http.StatusOK):
		d.proven = true
		return n, io.EOF
	case ended: // the next connection brings the rest, or the proof
		return n, retry.Later(io.ErrUnexpectedEOF)
	}
	return n, err
}

// connect gets a reply that goes on from the offset, or that proves the download complete.
func (d *download) connect() (err error) {
	var from int64
	if d.summed || d.version.tag != "" {
		from = d.offset
		if d.allArrived() {
			from-- // the refusal of an empty range would bear no tag
		}
	}
	d.reply, err = d.get(d.ctx, from)
	if err != nil {
		return err
	}
	got, young := versionOf(d.reply)
	sameTag := got.tag != "" && got.tag == d.version.tag
	switch {
	case d.reply.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		if d.version.size >= 0 {
			return errChanged
		}
		d.proven = true // only a download with a checksum goes without a length
		return nil
	case d.offset == 0:
		return d.begin(got, young)
	case min(got.size, d.version.size) >= 0 && got.size != d.version.size:
		return errChanged
	case sameTag && d.allArrived():
		d.proven = true
	case d.reply.start == 0:
		if err := d.compareStart(); err != nil {
			return err
		}
		d.version.tag, d.proven = got.tag, d.allArrived()
	case !sameTag && !d.summed: // perhaps a mirror with equal bytes, which only those bytes can show
		d.version.tag = ""
		return retry.Later(errors.New("the file's ETag or date has changed"))
	}
	d.version.size = max(d.version.size, got.size)
	return nil
}

// begin takes the first reply's word for the file.
func (d *download) begin(got version, young bool) error {
	switch {
	case d.summed:
	case got.size < 0:
		return errors.New("the server states no length, so a download that was cut short would go unnoticed: give --sha256")
	case young && !d.waited: // cheaper than reading it twice
		d.waited = true
		return retry.Later(&waitError{errors.New("the file was written just now"), settleTime})
	}
	d.version, d.proven = got, got.size == 0
	return nil
}

// compareStart reads again what has already been read.
func (d *download) compareStart() error {
	again := xxh3.New()
	if _, err := io.CopyN(again, d.reply, d.offset); err != nil {
		return retry.Later(fmt.Errorf("the server can only start again from the beginning, and then: %w", err))
	} else if again.Sum128() != d.soFar.Sum128() {
		return errChanged
	}
	return nil
}

// versionOf takes a strong ETag for the tag, or else the date. Neither counts if the file is young.
func versionOf(r *response) (v version, young bool) {
	v = version{size: r.size, tag: r.Header.Get("ETag")}
	if strings.HasPrefix(v.tag, "W/") {
		v.tag = ""
	}
	modified, err := http.ParseTime(r.Header.Get("Last-Modified"))
	if err != nil || modified.Unix() <= 0 { // some stores give every file the date zero
		return v, false
	}
	if serverTime(r.Response).Sub(modified) < settleTime {
		return version{size: r.size}, true
	}
	v.tag = cmp.Or(v.tag, modified.String())
	return v, false
}
