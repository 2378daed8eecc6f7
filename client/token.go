package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
)

// ErrPlaintextToken matches the error for a configuration that would send its token to another
// machine without TLS.
var ErrPlaintextToken = errors.New("refusing to send the token without TLS")

// CheckTokenTransport returns an error that matches ErrPlaintextToken if Token would reach one of
// Addresses in plaintext over a network. New calls it.
func (c Config) CheckTokenTransport() error {
	for _, address := range c.Addresses {
		if c.requiresLoopback() && !dialsLoopback(address) {
			return fmt.Errorf("%w to %q, which is not a loopback address", ErrPlaintextToken, address)
		}
	}
	return nil
}

func (c Config) requiresLoopback() bool {
	return c.Token != "" && c.TLS == nil && !c.AllowPlaintextToken
}

// dialsLoopback is also true for an empty or unspecified host, for which Go dials this machine.
// It resolves no name, because the result could differ at the next connection.
func dialsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	ip := net.ParseIP(host)
	return err == nil && (host == "" || strings.EqualFold(host, "localhost") || ip.IsLoopback() || ip.IsUnspecified())
}

// bearerToken implements credentials.PerRPCCredentials.
type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

func (bearerToken) RequireTransportSecurity() bool { return false }
