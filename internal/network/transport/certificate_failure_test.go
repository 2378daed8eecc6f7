package transport

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func waitForCertificateFailure(t *testing.T, sender, receiver *testPeer, expected string) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		sender.Send(receiver.LocalAddress(), ChannelMetaRequest, nil)
		err := sender.CheckCertificates()
		require.ErrorContains(t, err, "the TLS handshake with ["+string(receiver.LocalAddress())+"] fails")
		require.ErrorContains(t, err, expected)
	}, time.Minute, 10*time.Millisecond)
}

func TestExpiredCertificateIsReportedUntilADialSucceeds(t *testing.T) {
	memberTLS := createMemberTLS(t, t.TempDir())
	var clockOffset atomic.Int64
	clockOffset.Store(int64(2 * time.Hour))
	senderTLS := memberTLS.Clone()
	senderTLS.Time = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	sender, receiver := startPeer(t, Config{TLS: senderTLS}), startServer(t, Config{TLS: memberTLS})
	waitForCertificateFailure(t, sender, receiver, "renew their certificates")
	clockOffset.Store(0)
	require.Eventually(t, func() bool {
		sender.Send(receiver.LocalAddress(), ChannelMetaRequest, nil)
		return len(receiver.messages) > 0
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, sender.CheckCertificates())
}

func TestRejectionOfTheOwnCertificateIsReported(t *testing.T) {
	memberTLS := createMemberTLS(t, t.TempDir())
	senderTLS := memberTLS.Clone()
	senderTLS.Certificates = createMemberTLS(t, t.TempDir()).Certificates
	waitForCertificateFailure(t, startPeer(t, Config{TLS: senderTLS}), startServer(t, Config{TLS: memberTLS}), "--cert-dir at both ends")
}

func TestOnlyPeersWithExpiredCertificatesAreReportedAsRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := NewTCP(Config{})
		defer sender.Close()
		sender.recordDialResult("expired:1", &tls.CertificateVerificationError{Err: x509.CertificateInvalidError{Reason: x509.Expired}})
		sender.recordDialResult("foreign:1", &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}})
		require.ErrorContains(t, sender.CheckCertificates(), "with [expired:1] fails")
		require.ErrorContains(t, sender.CheckCertificates(), "running and not lost")
	})
}
