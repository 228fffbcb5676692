package link

import (
	"context"
	"crypto/tls"

	"swarmboot/internal/platform/gate"
)

// Identify has the server give its host's ID in each Hello from now on.
func (s *Server) Identify(id func() string) { s.id.Store(&id) }

func (s *Server) identity() string {
	if id := s.id.Load(); id != nil {
		return (*id)()
	}
	return ""
}

// Identity returns the ID of the host that listens at an address, or "" if it gives none.
func Identity(ctx context.Context, addr string, config *tls.Config) (string, error) {
	raw, err := gate.Dial(ctx, addr)
	if err != nil {
		return "", err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	hello, err := greet(clientOn(&socket{Conn: raw}, config), "", "")
	if err != nil {
		return "", err
	}
	return hello.Addr, nil
}
