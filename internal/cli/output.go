package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/logqueue"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// flushTimeout is how long a command that has ended waits for its log's reader.
const flushTimeout = 2 * time.Second

// stderr is the one way to standard error. Nothing that its reader does can stop a command.
type stderr struct {
	log   *slog.Logger
	queue *logqueue.Queue
	json  bool
	level slog.Level
}

func (line *commandLine) openStderr() *stderr {
	// Go would end the process at a write to a closed pipe. A job does not inherit a caught signal, as it would an ignored one.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	s := &stderr{json: line.LogFormat == "json", level: line.LogLevel}
	s.queue = logqueue.New(os.Stderr, func(lines int) {
		s.log.Error("the log's reader was stalled or gone, and lines were dropped", "lines", lines)
	})
	s.log = s.logFrom(s.level)
	slog.SetDefault(s.log)
	return s
}

// logFrom returns a log that leaves out what is below that level, or below --log-level.
func (s *stderr) logFrom(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: max(level, s.level)}
	if s.json {
		return slog.New(slog.NewJSONHandler(s.queue, options))
	}
	return slog.New(slog.NewTextHandler(s.queue, options))
}

// fail gives the error with which a command ends.
func (s *stderr) fail(err error) {
	switch {
	case !s.json:
		fmt.Fprintln(s.queue, "swarmboot:", err)
	case errors.Is(err, originapi.ErrUnknown):
		s.log.Error("the outcome is unknown", "err", err, "retry", true, "outcome", "unknown")
	default:
		s.log.Error("failed", "err", err, "retry", retry.Worthwhile(err))
	}
}

// remark tells a person something beside the result: as a plain sentence, unless the log is JSON.
func (e *env) remark(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	if e.stderr.json {
		e.log.Info(text)
	} else if e.log.Enabled(e.ctx, slog.LevelInfo) {
		fmt.Fprintln(e.stderr.queue, text)
	}
}

// reserveOutput fails if standard output is known to have no room for a short result. It writes nothing.
func reserveOutput() error {
	const room = 4096
	switch info, err := os.Stdout.Stat(); {
	case err != nil:
		return err
	case info.Mode()&os.ModeCharDevice != 0:
		_, err = os.Stdout.Write(nil)
		return err
	case info.Mode().IsRegular():
		if err := unix.Fallocate(unix.Stdout, unix.FALLOC_FL_KEEP_SIZE, info.Size(), room); vfs.NoRoom(err) {
			return err
		}
	}
	return nil
}

// awaitOutput returns once standard output can take a short result, so that a command is not stuck between a change and its exit.
func awaitOutput(ctx context.Context) error {
	const pause = 100 // milliseconds
	for ctx.Err() == nil {
		if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdout), Events: unix.POLLOUT}}, pause); ready > 0 || err != nil && !errors.Is(err, unix.EINTR) {
			break
		}
	}
	return ctx.Err()
}

// printChange is print for a command that has changed the farm. A result that is lost exits 75, since 1 would say that it has not.
func (e *env) printChange(result any, text func(w io.Writer)) error {
	err := e.print(result, text)
	if err == nil || errors.As(err, new(exitStatus)) {
		return err
	}
	return retry.Later(fmt.Errorf("the change is made, but %w", err))
}

// print writes a command's result: as JSON under --json, otherwise through text.
func (e *env) print(result any, text func(w io.Writer)) error {
	out := bufio.NewWriter(os.Stdout) // it keeps the first error
	var err error
	if e.json {
		err = json.NewEncoder(out).Encode(result)
	} else {
		text(out)
	}
	if err == nil {
		err = out.Flush()
	}
	if errors.Is(err, syscall.EPIPE) { // as for any program in front of `head`
		return exitStatus(128 + syscall.SIGPIPE)
	} else if err != nil {
		return fmt.Errorf("%w: %w", errUnprinted, err)
	}
	return nil
}
