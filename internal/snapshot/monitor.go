package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
)

// errEnded means that QEMU has closed its monitor. It has then said why, or someone has ended it.
var errEnded = errors.New("QEMU has ended")

// object is a QMP command's arguments.
type object = map[string]any

// monitor is a QMP connection, for one goroutine. journal/snapshots.md says why it is not a library's.
type monitor struct {
	conn    *net.UnixConn
	replies chan message
	ended   chan struct{}
	changed chan struct{} // has a value once events has grown

	mu     sync.Mutex
	events []message
}

type message struct {
	Return json.RawMessage
	Error  *struct{ Desc string }
	Event  string
	Data   struct {
		Status string
		Guest  bool // has caused the event
	}
}

// openMonitor waits for QEMU's greeting, which comes once the machine is built.
func openMonitor(conn *net.UnixConn) (*monitor, error) {
	m := &monitor{conn: conn, replies: make(chan message, 1), ended: make(chan struct{}), changed: make(chan struct{}, 1)}
	go m.read()
	if _, err := m.reply(); err != nil {
		return nil, err
	}
	return m, m.call("qmp_capabilities", nil, nil)
}

func (m *monitor) read() {
	defer close(m.ended)
	defer close(m.replies)
	for decoder := json.NewDecoder(m.conn); ; {
		var next message
		// An event's data may have a status of any type.
		if err := decoder.Decode(&next); err != nil && !errors.As(err, new(*json.UnmarshalTypeError)) {
			return
		} else if next.Event == "" {
			m.replies <- next
			continue
		}
		m.mu.Lock()
		m.events = append(m.events, next)
		m.mu.Unlock()
		select {
		case m.changed <- struct{}{}:
		default:
		}
	}
}

func (m *monitor) reply() (message, error) {
	reply, open := <-m.replies
	if !open {
		return reply, errEnded
	}
	return reply, nil
}

// call runs a command, and decodes its result unless that is nil. Any files go with it.
func (m *monitor) call(command string, arguments object, result any, files ...*os.File) error {
	request := object{"execute": command}
	if arguments != nil {
		request["arguments"] = arguments
	}
	text, err := json.Marshal(request)
	if err != nil {
		return err
	}
	if _, _, err := m.conn.WriteMsgUnix(text, rights(files), nil); err != nil {
		return errEnded
	}
	reply, err := m.reply()
	switch {
	case err != nil:
		return err
	case reply.Error != nil:
		return fmt.Errorf("QEMU refuses %s: %s", command, reply.Error.Desc)
	case result == nil:
		return nil
	}
	return json.Unmarshal(reply.Return, result)
}

func rights(files []*os.File) []byte {
	if len(files) == 0 {
		return nil
	}
	var descriptors []int
	for _, f := range files {
		descriptors = append(descriptors, int(f.Fd()))
	}
	return syscall.UnixRights(descriptors...)
}

// takeEvents returns those that have come since the last call.
func (m *monitor) takeEvents() (events []message) {
	m.mu.Lock()
	defer m.mu.Unlock()
	events, m.events = m.events, nil
	return events
}

// await returns the first event that matches, and leaves all of them to be taken.
func (m *monitor) await(matches func(message) bool) (message, error) {
	for over := false; ; {
		m.mu.Lock()
		events := m.events
		m.mu.Unlock()
		if i := slices.IndexFunc(events, matches); i >= 0 {
			return events[i], nil
		} else if over {
			return message{}, errEnded
		}
		select {
		case <-m.changed:
		case <-m.ended:
			over = true
		}
	}
}

// leaveOutMemory makes migrations report their end, and pass over memory that is a file.
func (m *monitor) leaveOutMemory() error {
	return m.call("migrate-set-capabilities", object{"capabilities": []object{
		{"capability": "x-ignore-shared", "state": true}, {"capability": "events", "state": true},
	}}, nil)
}

// migrate runs migrate or migrate-incoming to its end, while transfer has the other end of the stream.
// A socket needs no shell, and no path that QEMU may open, so it also works under -sandbox, -chroot and -runas.
func (m *monitor) migrate(command string, transfer func(stream net.Conn) error) error {
	ours, theirs, err := socketPair()
	if err != nil {
		return err
	}
	defer ours.Close()
	err = m.call("getfd", object{"fdname": prefix + "state"}, nil, theirs)
	theirs.Close()
	if err == nil {
		err = m.leaveOutMemory()
	}
	if err == nil {
		err = m.call(command, object{"uri": "fd:" + prefix + "state"}, nil)
	}
	if err != nil {
		return err
	}
	if err := transfer(ours); err != nil && !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		return err
	}
	end, err := m.await(func(e message) bool {
		return e.Event == "MIGRATION" && slices.Contains([]string{"completed", "failed", "cancelled"}, e.Data.Status)
	})
	if err != nil || end.Data.Status == "completed" {
		return err
	}
	var status struct {
		Cause string `json:"error-desc"`
	}
	if err := m.call("query-migrate", nil, &status); err != nil {
		return err
	}
	return fmt.Errorf("QEMU's migration has %s: %s", end.Data.Status, status.Cause)
}

// socketPair returns an end for this process, and one for QEMU.
func socketPair() (ours net.Conn, theirs *os.File, _ error) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	first, theirs := os.NewFile(uintptr(ends[0]), "ours"), os.NewFile(uintptr(ends[1]), "QEMU's")
	defer first.Close()
	ours, err = net.FileConn(first)
	if err != nil {
		theirs.Close()
	}
	return ours, theirs, err
}
