package meta

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/transport"
)

type foreignCertificateNetwork struct{ transport.Network }

func (foreignCertificateNetwork) CheckCertificates() error { return x509.UnknownAuthorityError{} }

func TestCertificateOfAnotherAuthorityKeepsTheDefaultAdvice(t *testing.T) {
	client := &Client{config: ClientConfig{Network: foreignCertificateNetwork{}}}
	require.ErrorContains(t, client.ExplainSilence("run `jorvik init`"), "unknown authority; otherwise run `jorvik init`")
}
