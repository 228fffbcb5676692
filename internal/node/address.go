package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/vfs"
)

// How long the start waits for the origins' names: the first time, and once an address has been found by them.
const (
	firstLookupTime = 15 * time.Second
	laterLookupTime = 250 * time.Millisecond
)

// advertised returns the address at which peers reach the listener.
func (n *Node) advertised(listening *net.TCPAddr) (string, error) {
	port := strconv.Itoa(listening.Port)
	if n.config.Advertise != "" {
		return completeAddress(n.config.Advertise, port)
	}
	if !listening.IP.IsUnspecified() {
		return listening.String(), nil
	}
	usable, err := ownAddresses()
	if err != nil {
		return "", err
	}
	last := records.OpenHint[string](vfs.OS, n.path("address.json"), n.log)
	ip, sure := chooseAddress(usable, last.Get(), func(timeout time.Duration) string { return leadingTo(n.config.Origins, timeout) })
	if !sure {
		n.log.Warn("no route to an origin was found, so this host's address is a guess: set --advertise if it is wrong", "address", ip)
	} else if ip != last.Get() {
		last.Update(func(string) string { return ip })
		last.Flush()
	}
	return net.JoinHostPort(ip, port), nil
}

// CheckAdvertise reports whether other hosts could dial a Config.Advertise.
func CheckAdvertise(address string) error {
	_, err := completeAddress(address, "1")
	return err
}

func completeAddress(address, defaultPort string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		host, port = strings.Trim(address, "[]"), defaultPort
	}
	if originapi.CheckAddress(net.JoinHostPort(host, port)) != nil || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("other hosts cannot dial %.80q: --advertise takes HOST or HOST:PORT", address)
	}
	return net.JoinHostPort(host, port), nil
}

// chooseAddress takes the machine's only address, or the one that leads to an origin, or the one that last did.
// The node must start even while the origins' names do not resolve, so failing those it guesses the first.
func chooseAddress(usable []string, last string, leading func(timeout time.Duration) string) (ip string, sure bool) {
	if len(usable) == 1 {
		return usable[0], true
	}
	if slices.Contains(usable, last) {
		return cmp.Or(leading(laterLookupTime), last), true
	}
	ip = leading(firstLookupTime)
	return cmp.Or(ip, usable[0]), ip != ""
}

// ownAddresses lists those that other hosts might dial. Bridges for guests and containers come last,
// since every machine gives those the same addresses.
func ownAddresses() ([]string, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	var usable, bridged []string
	for _, device := range interfaces {
		addresses, _ := device.Addrs() // one that has just gone has none
		for _, address := range addresses {
			switch network, ok := address.(*net.IPNet); {
			case !ok || !network.IP.IsGlobalUnicast():
			case strings.HasPrefix(device.Name, "virbr") || strings.HasPrefix(device.Name, "docker"):
				bridged = append(bridged, network.IP.String())
			default:
				usable = append(usable, network.IP.String())
			}
		}
	}
	usable = append(usable, bridged...)
	if len(usable) == 0 {
		return nil, errors.New("this machine has no address that other hosts could dial: give --listen IP:PORT or --advertise")
	}
	return usable, nil
}

// leadingTo returns this machine's address on the way to the first origin whose name resolves, or "".
func leadingTo(origins []string, timeout time.Duration) string {
	found := make(chan string, len(origins))
	for _, origin := range origins {
		go func() {
			// Connecting a UDP socket asks the routing table, and sends nothing.
			conn, err := net.DialTimeout("udp", origin, timeout)
			if err != nil {
				found <- ""
				return
			}
			defer conn.Close()
			found <- conn.LocalAddr().(*net.UDPAddr).IP.String()
		}()
	}
	for range origins {
		if ip := <-found; net.ParseIP(ip).IsGlobalUnicast() {
			return ip
		}
	}
	return ""
}

// subnetOf returns this machine's subnet for the first of the addresses that is its own, or "". Most farms route
// between racks, so a subnet is the best guess at a rack. Where the farm has only one, nothing is lost.
// A subnet with no room for a second host says nothing of racks. Clouds and container networks give one to every machine.
func subnetOf(addrs ...string) string {
	own, _ := net.InterfaceAddrs() // without them there is no guess
	for _, addr := range addrs {
		host, _, _ := net.SplitHostPort(addr)
		for _, address := range own {
			if network, ok := address.(*net.IPNet); ok && network.IP.Equal(net.ParseIP(host)) {
				if ones, bits := network.Mask.Size(); bits-ones <= 2 {
					return ""
				}
				return (&net.IPNet{IP: network.IP.Mask(network.Mask), Mask: network.Mask}).String()
			}
		}
	}
	return ""
}
