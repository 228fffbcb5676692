package netlab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A link with delay is two TUN devices, between which this process carries the packets. Many kernels lack netem.
const (
	largestPacket = 128 << 10 // an offloaded packet of 64 KiB, with room for its headers
	packetsInLine = 1 << 14
)

// delayLine joins a router to its parent.
func (n *Network) delayLine(router int) error {
	r := n.plan.Routers[router]
	up, err := n.openTUN(routerName(router), uplink)
	if err != nil {
		return err
	}
	down, err := n.openTUN(routerName(r.Parent), downlink(router))
	if err != nil {
		return err
	}
	n.carry(up, down, r.RoundTrip/2)
	n.carry(down, up, r.RoundTrip/2)
	return nil
}

// carry delivers each packet after the delay, until Close closes the devices.
func (n *Network) carry(from, to *os.File, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	line := make(chan packet, packetsInLine)
	n.carriers.Go(func() {
		defer close(line)
		for buffer := make([]byte, largestPacket); ; {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			line <- packet{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	})
	n.carriers.Go(func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // a network may lose a packet
		}
	})
}

// openTUN makes a device in a namespace. It passes offloaded packets whole, which takes a fortieth of the system calls.
func (n *Network) openTUN(namespace, device string) (file *os.File, err error) {
	err = inNamespace(n.path(namespace), func() error {
		request, err := unix.NewIfreq(device)
		if err != nil {
			return err
		}
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		err = errors.Join(unix.IoctlIfreq(fd, unix.TUNSETIFF, request), unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
		file = os.NewFile(uintptr(fd), device)
		n.devices = append(n.devices, file)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("a link with delay needs /dev/net/tun: %w", err)
	}
	return file, nil
}

// inNamespace runs work on a thread that has entered a network namespace.
// The thread must come back and live on, because the daemons that it has started would die with it.
func inNamespace(path string, work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer home.Close()
	there, err := os.Open(path)
	if err != nil {
		return err
	}
	defer there.Close()
	if err := unix.Setns(int(there.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	return errors.Join(work(), unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
}
