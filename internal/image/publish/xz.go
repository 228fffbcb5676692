package publish

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// xzProcess is XZ Utils at work. It is several times faster than any decoder in Go: see journal/sources.md.
type xzProcess struct {
	output *os.File
	wait   func() error
}

func startXZ(ctx context.Context, packed io.Reader, after *trailer) (io.ReadCloser, error) {
	output, childsEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childsEnd.Close()
	widenPipe(output)
	var complaint strings.Builder
	xz := exec.CommandContext(ctx, "xz", "--decompress", "--threads=0", fmt.Sprint("--memlimit-decompress=", int64(maxWindow)))
	xz.Stdin, xz.Stdout, xz.Stderr = countPadding(packed, after), childsEnd, &complaint
	xz.Env = append(os.Environ(), "XZ_OPT=", "XZ_DEFAULTS=", "LC_ALL=C") // the first two could turn its checks off
	xz.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}                 // or Ctrl-C would look like a damaged file
	if err := xz.Start(); err != nil {
		output.Close()
		return nil, fmt.Errorf("%w; install the package xz-utils", err)
	}
	return &xzProcess{output, sync.OnceValue(func() error {
		err := xz.Wait()
		switch {
		case err == nil:
			return nil
		case strings.Contains(complaint.String(), "Unexpected end of input"):
			return io.ErrUnexpectedEOF
		}
		return cmp.Or(ctx.Err(), fmt.Errorf("%s (%w)", strings.Join(strings.Fields(complaint.String()), " "), err))
	})}, nil
}

func (x *xzProcess) Read(p []byte) (int, error) {
	n, err := x.output.Read(p)
	if err == io.EOF {
		return n, cmp.Or(x.wait(), err)
	}
	return n, err
}

// Close ends the process, by breaking its pipe.
func (x *xzProcess) Close() error {
	x.output.Close()
	return x.wait()
}

// countPadding counts the zeros at the end of an xz file. They are padding, since a stream ends in two letters.
func countPadding(packed io.Reader, after *trailer) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		n, err := packed.Read(p)
		data := len(bytes.TrimRight(p[:n], "\x00"))
		if data > 0 {
			after.size = 0
		}
		after.size += int64(n - data)
		return n, err
	})
}

// widenPipe makes for fewer wake-ups, if that is allowed.
func widenPipe(pipe *os.File) { _, _ = unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, chunkBytes) }
