package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/streams"
)

// A download is given up after so many connections in a row bring nothing new. The pauses between them double.
const (
	MaxSetbacks = 8 // in a quarter of a minute
	// MaxOutage applies to a server that is known to be there, and takes two minutes, as a restart may.
	MaxOutage = 11
	// A server may pause at the same place on every connection, so each stall in a row is borne for four times as long.
	maxStalls = 4
)

var errChanged = errors.New("the file changed on the server during the download")

// A download is a file on a web server, read once from its start over as many connections as that takes.
// It does not prove that its parts are of one version of the file: that takes a checksum, or readTwice.
type download struct {
	*Resource
	ctx    context.Context
	summed bool // the caller checks the whole, so the server need not state the length
	sized  bool // the caller has set size

	offset int64
	size   int64 // -1 if unknown
	soFar  xxh3.Hasher
	ended  bool
	// validator is how the server has labelled a file that starts with all the bytes so far.
	validator string
	unjoined  int64 // the last offset at which no reply could be joined

	reply *response // nil between connections
}

func newDownload(ctx context.Context, from *Resource, summed bool) *download {
	return &download{Resource: from, ctx: ctx, summed: summed, size: -1}
}

// ReadOnce is for a caller that checks the bytes against a checksum.
func ReadOnce(ctx context.Context, from *Resource) io.Reader { return newDownload(ctx, from, true) }

// ReadTwice ends cleanly only if a second download, begun after the first has ended, brings the same bytes.
// A server's ETag and date prove nothing: most are made from a time that the file's writer can set.
func ReadTwice(ctx context.Context, from *Resource) io.Reader {
	first, second := newDownload(ctx, from, false), newDownload(ctx, from, false)
	return io.MultiReader(first, streams.ReaderFunc(func([]byte) (int, error) {
		if _, err := io.Copy(io.Discard, second); err != nil {
			return 0, fmt.Errorf("reading it again to see that it has not changed, which --sha256 makes needless: %w", err)
		} else if second.soFar.Sum128() != first.soFar.Sum128() {
			return 0, errChanged
		}
		return 0, io.EOF
	}))
}

// Read goes on after any failure that may pass.
func (d *download) Read(p []byte) (int, error) {
	backoff := retry.Backoff{Pause: d.FirstPause}
	for setbacks, stalls := 1, 0; ; setbacks++ {
		n, err := d.advance(p, d.Timeout<<(2*stalls))
		if err == nil {
			return n, nil
		}
		d.hangUp()
		_, atMirror := errors.AsType[mirrorError](err)
		if !retry.Worthwhile(err) && !atMirror || errors.Is(err, ErrSilent) || d.ctx.Err() != nil {
			return n, err
		} else if n > 0 {
			return n, nil
		}
		if errors.Is(err, errStalled) {
			stalls++
		}
		if setbacks >= d.tries(err) || stalls == maxStalls {
			return 0, fmt.Errorf("%d tries in a row got no further than byte %d: %w", setbacks, d.offset, err)
		}
		var pause time.Duration
		if setbacks > 1 {
			pause = backoff.Next()
		}
		if told, ok := errors.AsType[busyError](err); ok {
			if told.pause > maxPause {
				return 0, err
			}
			pause = max(pause, told.pause)
		}
		if pause >= time.Second || errors.Is(err, errStalled) {
			d.tell(fmt.Sprintf("%v; trying again from byte %d in %v", err, d.offset, pause))
		}
		if !retry.Sleep(d.ctx, pause) {
			return 0, d.ctx.Err()
		}
	}
}

// tries is how many connections in a row may fail, if the last has failed with err. A mistyped address must fail soon.
func (d *download) tries(err error) int {
	_, answered := errors.AsType[busyError](err)
	if retry.Worthwhile(err) && (answered || d.encoding.Load() != nil) {
		return MaxOutage
	}
	return MaxSetbacks
}

func (d *download) hangUp() {
	if d.reply != nil {
		d.reply.close()
		d.reply = nil
	}
}

// advance uses one connection.
func (d *download) advance(p []byte, timeout time.Duration) (int, error) {
	if d.reply == nil && !d.ended {
		if err := d.connect(timeout); err != nil {
			return 0, err
		}
	}
	if d.ended {
		return 0, io.EOF
	}
	n, err := d.reply.Read(p)
	_, _ = d.soFar.Write(p[:n])
	d.offset += int64(n)
	replyEnded := err == io.EOF //nolint:errorlint // only the bare value means a clean end
	switch {
	case d.size >= 0 && d.offset > d.size:
		return 0, errChanged
	case d.offset == d.size || replyEnded && d.size < 0 && d.reply.StatusCode == http.StatusOK:
		d.ended = true
		return n, io.EOF
	case replyEnded: // the next connection brings the rest
		return n, retry.Later(io.ErrUnexpectedEOF)
	}
	return n, err
}

// connect gets a reply that goes on from the offset, or that shows the download to be complete.
func (d *download) connect(timeout time.Duration) (err error) {
	d.reply, err = d.ask()
	if err != nil {
		return err
	}
	d.reply.timeout = timeout
	switch {
	case d.reply.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		if d.size >= 0 {
			return d.otherFile()
		}
		d.ended = true
		return nil
	case d.offset == 0 && d.reply.size < 0 && !d.summed:
		return errors.New("the server states no length, so a download that was cut short would go unnoticed: give --sha256")
	case d.offset == 0 && !d.sized:
		d.size = d.reply.size
	case min(d.reply.size, d.size) >= 0 && d.reply.size != d.size:
		return d.otherFile()
	case d.reply.start == 0:
		if err := d.compareStart(); err != nil {
			return err
		}
	case d.reply.start < d.offset: // A cache may start at the edge of one of its blocks.
		if _, err := io.CopyN(io.Discard, d.reply, d.offset-d.reply.start); err != nil {
			return retry.Later(err)
		}
	}
	d.size, d.validator = max(d.size, d.reply.size), validatorOf(d.reply)
	return nil
}

// ask starts again from the beginning if a reply may not be joined. Mirrors may label one file differently, so the bytes decide.
func (d *download) ask() (*response, error) {
	if d.offset != d.unjoined {
		reply, err := d.await(d.ctx, d.offset)
		if err != nil || d.mayJoin(reply) {
			return reply, err
		}
		reply.close()
		d.unjoined = d.offset
		d.tell("the server does not say that it still has the same file, so it is read again from its start, which --sha256 makes needless")
	}
	return d.await(d.ctx, 0)
}

// mayJoin reports whether a reply may go on from the bytes so far. Unless a checksum covers the whole, the server must say that both
// are of one version: a second download is no check on that, since it may break at the same places and get the same mixture.
func (d *download) mayJoin(reply *response) bool {
	return d.summed || reply.StatusCode != http.StatusPartialContent || reply.start == 0 || d.validator != "" && d.validator == validatorOf(reply)
}

func validatorOf(reply *response) string {
	return cmp.Or(reply.Header.Get("ETag"), reply.Header.Get("Last-Modified"))
}

// compareStart reads again what has already been read.
func (d *download) compareStart() error {
	again := xxh3.New()
	if _, err := io.CopyN(again, d.reply, d.offset); err != nil {
		return retry.Later(fmt.Errorf("the server can only start again from the beginning, and then: %w", err))
	} else if again.Sum128() != d.soFar.Sum128() {
		return d.otherFile()
	}
	return nil
}

// otherFile is the error for a reply that has another file than the earlier ones. With a checksum, a stale mirror
// can be passed over.
func (d *download) otherFile() error {
	if d.summed {
		return mirrorError{errChanged}
	}
	return errChanged
}
