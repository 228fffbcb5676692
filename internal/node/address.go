package node

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/farm"
)

// advertised returns the address at which peers reach the listener, which is also this host's identity.
func advertised(advertise string, listening *net.TCPAddr, origins []string) (string, error) {
	port := strconv.Itoa(listening.Port)
	if advertise != "" {
		return completeAddress(advertise, port)
	}
	if !listening.IP.IsUnspecified() {
		return listening.String(), nil
	}
	ip, err := ownAddress(origins)
	if err != nil {
		return "", err
	}
	return net.JoinHostPort(ip.String(), port), nil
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
	if farm.CheckAddress(net.JoinHostPort(host, port)) != nil || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("other hosts cannot dial %.80q: --advertise takes HOST or HOST:PORT", address)
	}
	return net.JoinHostPort(host, port), nil
}

// ownAddress is the machine's only address or, among several, the one that leads to an origin.
func ownAddress(origins []string) (net.IP, error) {
	all, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	var usable []net.IP
	for _, address := range all {
		if network, ok := address.(*net.IPNet); ok && network.IP.IsGlobalUnicast() {
			usable = append(usable, network.IP)
		}
	}
	if len(usable) == 0 {
		return nil, errors.New("this machine has no address that other hosts could dial: give --listen IP:PORT or --advertise")
	}
	if len(usable) == 1 {
		return usable[0], nil
	}
	// Connecting a UDP socket asks the routing table, and sends nothing.
	dialer := net.Dialer{Timeout: 250 * time.Millisecond}
	for _, origin := range origins {
		if conn, err := dialer.Dial("udp", origin); err == nil {
			ip := conn.LocalAddr().(*net.UDPAddr).IP
			conn.Close()
			if ip.IsGlobalUnicast() {
				return ip, nil
			}
		}
	}
	return usable[0], nil // the node must start even while the origins' names do not resolve
}
