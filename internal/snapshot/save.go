package snapshot

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"

	"swarmboot/internal/platform/vfs"
)

// Save makes a snapshot's parts from a job's guest, and then ends that guest.
type Save struct {
	Ready string // a shell command, which is repeated until it succeeds
	Parts string // the folder with the parts of the image that boots, or ""
	Disks []Disk
	// Stopped is called once the guest has stopped for good. The disk belongs with the parts for as long as it stays as it is then.
	Stopped func(context.Context) error
	Log     *slog.Logger

	// The parts are in memory, so no secret of the guest's is left on this host's disk, even if this process is killed.
	parts map[string]*os.File
	begun atomic.Bool
	done  bool
	wait  readiness
	// OnConsole reports whether the guest may have left a line of the standard output unfinished.
	OnConsole bool
}

// Escort returns what carries the save out. Call Close afterwards, whatever the result.
func (s *Save) Escort() (*Escort, error) {
	s.parts = map[string]*os.File{}
	for _, name := range []string{MemoryPart, StatePart, DescriptionPart} {
		file, err := vfs.MemoryFile(prefix + name)
		if err != nil {
			return nil, err
		}
		s.parts[name] = file
	}
	return &Escort{driver: s, disks: s.Disks}, nil
}

// Close frees the parts.
func (s *Save) Close() {
	for _, file := range s.parts {
		file.Close()
	}
}

// Paths returns each part's path, for this process, or why there are none. Call it once the Escort has ended.
func (s *Save) Paths() (map[string]string, error) {
	switch {
	case !s.begun.Load():
		return nil, errors.New("the command has started no QEMU on the job's disk; a script must find QEMU on the PATH, and give it $SWARMBOOT_DRIVE")
	case !s.done:
		return nil, fmt.Errorf("the guest ended before it was saved%s", s.LastTry())
	}
	paths := map[string]string{}
	for name, file := range s.parts {
		paths[name] = pathOf(file)
	}
	return paths, nil
}

// LastTry completes a message with how Ready last failed, if it has. Call it once the Escort has ended.
func (s *Save) LastTry() string { return s.wait.lastTry() }

func (s *Save) files() []*os.File { return []*os.File{s.parts[MemoryPart]} }

func (s *Save) prepare(_ context.Context, g *guest) ([]string, error) {
	size, err := g.checkOptions()
	if err != nil {
		return nil, err
	} else if s.begun.Swap(true) {
		return nil, Refusal{errors.New("the command starts a second QEMU on the job's disk")}
	} else if err := s.parts[MemoryPart].Truncate(size); err != nil {
		return nil, err
	}
	s.OnConsole = g.options.has("nographic") || slices.ContainsFunc(g.options, option.usesStdio)
	return g.options.with(additions{memoryPath: descriptorPath(g.Files[1]), memorySize: size, memoryAccess: "share=on", monitor: g.Monitor, agent: g.Files[0]}), nil
}

func (s *Save) drive(ctx context.Context, g *guest) error {
	survey := &survey{guest: g, disks: s.Disks, parts: s.Parts}
	booted, err := survey.machine()
	if err != nil {
		return err
	} else if err := s.wait.until(ctx, s.Ready, g); err != nil {
		return err
	}
	d, err := s.describe(survey, booted)
	if err != nil {
		return err
	} else if err := s.stop(g); err != nil {
		return err
	} else if err := s.Stopped(ctx); err != nil {
		return err
	}
	_ = g.monitor.call("quit", nil, nil) // QEMU may end before it answers
	<-g.monitor.ended
	if err := checkUndisturbed(g.monitor.takeEvents()); err != nil {
		return err
	}
	if !d.Agent {
		s.Log.Warn("no QEMU guest agent answers in the guest, so each clone's system clock starts at the snapshot's time: install qemu-guest-agent, or begin each job with hwclock --hctosys")
	}
	err = json.NewEncoder(s.parts[DescriptionPart]).Encode(d)
	s.done = err == nil
	return err
}

// describe refuses a guest that is ready, but that the command alone would not lead to again.
func (s *Save) describe(survey *survey, booted machine) (d description, err error) {
	var state struct{ Status string }
	var version struct {
		QEMU struct{ Major, Minor, Micro int }
	}
	survey.ask("query-status", nil, &state)
	survey.ask("query-version", nil, &version)
	now, err := survey.machine()
	if err != nil {
		return d, err
	} else if state.Status != "running" {
		return d, notRunning(state.Status)
	} else if err := now.differsFrom(booted); err != nil {
		return d, fmt.Errorf("the machine or one of its files has changed since QEMU started: %w", err)
	}
	d = description{Version: descriptionVersion, QEMU: fmt.Sprintf("%d.%d.%d", version.QEMU.Major, version.QEMU.Minor, version.QEMU.Micro), Machine: now}
	d.Agent, err = survey.hasAgent()
	return d, err
}

// stop saves the devices' state, after which the guest stands still.
func (s *Save) stop(g *guest) error {
	if err := g.monitor.call("migrate-set-parameters", object{"max-bandwidth": int64(1) << 40}, nil); err != nil {
		return err
	}
	var state []byte
	err := g.monitor.migrate("migrate", func(stream net.Conn) (err error) {
		state, err = io.ReadAll(io.TeeReader(stream, s.parts[StatePart]))
		return err
	})
	if err != nil {
		return err
	}
	return checkRunning(state)
}

// checkRunning refuses a stream whose clones would stand still. Only the stream can tell, since a guest may stop at any time until QEMU stops it.
func checkRunning(state []byte) error {
	// The section comes after all that a guest can write. Its name is followed by its instance, its version and the text's length.
	const section, numbers = "\x0bglobalstate", 12
	at := bytes.LastIndex(state, []byte(section))
	if at < 0 {
		return errors.New("QEMU's state does not say whether the guest was running")
	}
	status, _, _ := bytes.Cut(state[min(at+len(section)+numbers, len(state)):], []byte{0})
	if string(status) != "running" {
		return notRunning(string(status))
	}
	return nil
}

func notRunning(status string) error {
	return fmt.Errorf("the guest is not running: QEMU calls it %.40s", status)
}

// checkUndisturbed judges the events from the start of the successful --ready on.
func checkUndisturbed(events []message) error {
	saving := false
	for _, e := range events {
		switch {
		case e.Event == "MIGRATION":
			saving = true
		case e.Event == "RESET" || e.Event == "GUEST_PANICKED":
			return errors.New("the guest was reset or panicked after --ready had last begun")
		case e.Event == "SHUTDOWN" && e.Data.Guest: // QEMU may finish a migration before it heeds that
			return errors.New("the guest powered off while it was being saved")
		case e.Event == "RESUME" && saving:
			return errors.New("another monitor let the guest go on while it was being saved")
		}
	}
	return nil
}

// FurtherDiskWritten is the cause for a further disk that no clone would get as the guest has seen it.
func FurtherDiskWritten(name string) error {
	return Refusal{fmt.Errorf("the guest or the command has written to its disk %s, and a snapshot holds only the first: leave the others unwritten until the job begins", name)}
}

func (s *Save) explain(err error) error {
	if errors.Is(err, errEnded) { // Paths says so, and the command's exit code may say why.
		return nil
	}
	return err
}
