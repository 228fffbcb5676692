// Package bucket reads and writes objects on an S3 server. It talks only to the server that the AWS_ variables name, or else to Amazon's.
// It needs no conditional writes or multipart uploads, in which servers differ.
package bucket

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"swarmboot/internal/platform/retry"
)

const (
	// A call is given up after so many tries in a row. The pauses between them double.
	firstPause, longestPause = 100 * time.Millisecond, 15 * time.Second
	// triesOfUnknown take 6 s, so that a mistyped endpoint fails soon. triesOfKnown take over a minute, as a server's restart may.
	triesOfUnknown, triesOfKnown = 7, 12
	// stallTimeout ends a connection on which nothing moves.
	stallTimeout = time.Minute
	// mostStalls ends a call sooner than its tries would, since each stall takes so long.
	mostStalls = 2
	// keptConnections is more than any caller uses at once.
	keptConnections = 32
)

// A Folder is the objects whose keys start with a prefix and a slash. Its calls go on after any failure that may pass.
// It is safe for concurrent use.
type Folder struct {
	address   Address
	prefix    string
	settings  Settings
	transport *http.Transport
	client    *s3.Client
	answered  atomic.Bool
	patience  time.Duration // stallTimeout, except in tests
}

// An Object is an entry of a listing.
type Object struct {
	Name     string // within the folder
	Size     int64
	Modified time.Time // by the server's clock
}

// Open makes no request.
func Open(text string) (*Folder, error) {
	address, err := Parse(text)
	if err != nil {
		return nil, err
	}
	address.Key = strings.Trim(address.Key, "/")
	for part := range strings.SplitSeq(address.Key, "/") {
		if address.Key != "" && (part == "" || part == "." || part == "..") {
			return nil, fmt.Errorf("%s has //, . or .. in its prefix, which servers treat in different ways", address)
		}
	}
	f := &Folder{address: address, prefix: strings.TrimPrefix(address.Key+"/", "/"), patience: stallTimeout}
	f.settings, err = ReadSettings()
	if err != nil {
		return nil, err
	}
	// It speaks HTTP/1, so that each transfer has a connection, and a window, of its own.
	f.transport = &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: f.dial, TLSClientConfig: f.settings.TLS,
		MaxIdleConnsPerHost: keptConnections, IdleConnTimeout: stallTimeout / 2, ExpectContinueTimeout: time.Second, DisableCompression: true}
	f.client = f.settings.client(func(request *http.Request) (*http.Response, error) {
		reply, err := f.transport.RoundTrip(request)
		if err == nil {
			f.answered.Store(true)
		}
		return reply, err
	})
	return f, nil
}

func (f *Folder) String() string { return f.address.String() }

// Close drops the connections that are kept for reuse.
func (f *Folder) Close() { f.transport.CloseIdleConnections() }

// insist makes a call until it succeeds, or is not worth repeating.
func (f *Folder) insist(ctx context.Context, verb, name string, call func() error) error {
	backoff := retry.Backoff{Pause: firstPause, Max: longestPause}
	for tries, stalls := 1, 0; ; tries++ {
		err := call()
		if err == nil {
			return nil
		}
		err = f.settings.explain(err)
		if errors.Is(err, errStalled) {
			stalls++
		}
		isLast := stalls == mostStalls || tries == triesOfKnown || tries >= triesOfUnknown && !f.answered.Load()
		if !retry.Worthwhile(err) || isLast || !retry.Sleep(ctx, backoff.Next()) {
			return fmt.Errorf("%s %s/%s: %w", verb, f, name, err)
		}
	}
}

// List returns the objects whose names start with a prefix, from all pages.
func (f *Folder) List(ctx context.Context, prefix string) (objects []Object, _ error) {
	pages := s3.NewListObjectsV2Paginator(f.client, &s3.ListObjectsV2Input{Bucket: &f.address.Bucket, Prefix: new(f.prefix + prefix)})
	for pages.HasMorePages() {
		var page *s3.ListObjectsV2Output
		if err := f.insist(ctx, "listing", prefix, func() (err error) { page, err = pages.NextPage(ctx); return err }); err != nil {
			return nil, err
		} else if page.IsTruncated == nil || *page.IsTruncated && !pages.HasMorePages() { // A part must not pass for the whole.
			return nil, fmt.Errorf("listing %s/%s: the reply is not a whole page of an S3 listing: see AWS_ENDPOINT_URL", f, prefix)
		}
		for _, entry := range page.Contents {
			objects = append(objects, Object{strings.TrimPrefix(aws.ToString(entry.Key), f.prefix), aws.ToInt64(entry.Size), aws.ToTime(entry.LastModified)})
		}
	}
	return objects, nil
}

// Put writes an object, which the server refuses unless it arrives with a checksum.
func (f *Folder) Put(ctx context.Context, name string, content io.ReaderAt, size int64, sum [sha256.Size]byte) error {
	signSum := s3.WithAPIOptions(func(stack *middleware.Stack) error { // or the SDK would hash the content again
		return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("sum",
			func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
				return next.HandleInitialize(v4.SetPayloadHash(ctx, hex.EncodeToString(sum[:])), in)
			}), middleware.Before)
	})
	return f.insist(ctx, "writing", name, func() error {
		_, err := f.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &f.address.Bucket, Key: new(f.prefix + name), Body: io.NewSectionReader(content, 0, size), ContentLength: &size,
			ChecksumSHA256: new(base64.StdEncoding.EncodeToString(sum[:])),
		}, signSum)
		return err
	})
}

// Read copies a range of an object, and resumes after a break, so the object must be one that never changes.
// Its error is ErrShort if the object ends before the range does.
func (f *Folder) Read(ctx context.Context, to io.Writer, name string, offset, length int64) (copied int64, err error) {
	for atEnd := false; copied < length && err == nil; {
		if atEnd {
			return copied, ErrShort
		}
		err = f.insist(ctx, "reading", name, func() error {
			n, err := f.readOnce(ctx, to, name, offset+copied, length-copied)
			copied, atEnd = copied+n, err == nil
			if n > 0 && retry.Worthwhile(err) { // Only fruitless tries count.
				return nil
			}
			return err
		})
	}
	return copied, err
}

func (f *Folder) readOnce(ctx context.Context, to io.Writer, name string, offset, length int64) (int64, error) {
	got, err := f.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &f.address.Bucket, Key: new(f.prefix + name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
	})
	if reply := replyIn(err); reply != nil && reply.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer got.Body.Close()
	if offset > 0 && !strings.HasPrefix(aws.ToString(got.ContentRange), fmt.Sprintf("bytes %d-", offset)) {
		return 0, errors.New("the server does not send the range that it is asked for")
	}
	return io.Copy(to, io.LimitReader(body{got.Body}, length))
}

// body marks a break as worth another try, and so tells it from a failure of the writer's.
type body struct{ io.Reader }

func (b body) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if err != io.EOF { //nolint:errorlint // only the bare value means a clean end
		err = retry.Later(err)
	}
	return n, err
}

// Delete succeeds also if there is no such object.
func (f *Folder) Delete(ctx context.Context, name string) error {
	err := f.insist(ctx, "deleting", name, func() error {
		_, err := f.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &f.address.Bucket, Key: new(f.prefix + name)})
		return err
	})
	if errors.Is(err, ErrNoObject) {
		return nil
	}
	return err
}

func (f *Folder) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: longestPause}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return watchedConn{conn, f.patience}, nil
}

var errStalled = errors.New("the server has been silent for a minute")

// A watchedConn fails with errStalled once no read or write has begun for some time.
type watchedConn struct {
	net.Conn
	patience time.Duration
}

func (c watchedConn) Read(p []byte) (int, error)  { return c.watch(c.Conn.Read, p) }
func (c watchedConn) Write(p []byte) (int, error) { return c.watch(c.Conn.Write, p) }

func (c watchedConn) watch(move func([]byte) (int, error), p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.patience)) // the move tells of a closed connection
	n, err := move(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = errStalled
	}
	return n, err
}
