package publish

import "testing"

func TestOnlyARegistryOnLoopbackMayDoWithoutHTTPS(t *testing.T) {
	for host, may := range map[string]bool{"localhost": true, "127.0.0.2": true, "::1": true,
		"192.0.2.1": false, "registry.example": false, "localhost.example": false, "127.0.0.1.example": false} {
		if isLoopback(host) != may {
			t.Errorf("plain http to %s: got %v", host, !may)
		}
	}
}
