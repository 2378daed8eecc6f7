package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

// certificateFailureLifetime outlasts the time between two dials of a peer that the process waits for.
const certificateFailureLifetime = 10 * time.Second

type certificateFailure struct {
	err       error
	expiresAt time.Time
}

// CheckCertificates implements ConnectionInspector.
func (t *TCP) CheckCertificates() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.certificateFailures, func(_ keyspace.Address, failure certificateFailure) bool { return time.Now().After(failure.expiresAt) })
	peers := slices.Sorted(maps.Keys(t.certificateFailures))
	if len(peers) == 0 {
		return nil
	}
	remedy := "check those addresses, and --cert-dir at both ends"
	if expired := slices.DeleteFunc(slices.Clone(peers), func(peer keyspace.Address) bool { return !IsCertificateExpired(t.certificateFailures[peer].err) }); len(expired) > 0 {
		peers, remedy = expired, "those servers are running and not lost, so check the clocks, or renew their certificates and restart them"
	}
	return runbook.CertificateRejected.Errorf("the TLS handshake with %v fails (%w); %s",
		peers, t.certificateFailures[peers[0]].err, remedy)
}

// IsCertificateExpired reports whether err rejects a certificate that is outside its validity period.
func IsCertificateExpired(err error) bool {
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	return isInvalid && invalid.Reason == x509.Expired
}

// recordDialResult keeps err for CheckCertificates if it rejects a certificate, and otherwise clears the failure of peer.
func (t *TCP) recordDialResult(peer keyspace.Address, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isRejected := errors.AsType[*tls.CertificateVerificationError](err); isRejected || isTLSAlert(err) {
		t.certificateFailures[peer] = certificateFailure{err, time.Now().Add(certificateFailureLifetime)}
	} else {
		delete(t.certificateFailures, peer)
	}
}
