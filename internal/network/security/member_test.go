package security

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
)

// issueModifiedCertificate returns another certificate directory under the CA of request.
func issueModifiedCertificate(t *testing.T, request CertificateRequest, modify func(*x509.Certificate)) (directory string) {
	ca, err := loadOrCreateCA(request.CADirectory)
	require.NoError(t, err)
	template, err := newMemberTemplate(request)
	require.NoError(t, err)
	modify(template)
	directory = t.TempDir()
	require.NoError(t, issueCertificate(template, &ca, directory, NodeCertificateFile, NodeKeyFile))
	concatenateFiles(t, filepath.Join(directory, CACertificateFile), filepath.Join(request.CADirectory, CACertificateFile))
	return directory
}

func TestWildcardCertificateIsNoMember(t *testing.T) {
	request := newRequest(t)
	member := createCredentials(t, request).Member
	directory := issueModifiedCertificate(t, request, func(template *x509.Certificate) { template.DNSNames = []string{"*.jorvik.internal"} })
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, NodeCertificateFile), filepath.Join(directory, NodeKeyFile))
	require.NoError(t, err)
	wildcard := member.Clone()
	wildcard.Certificates = []tls.Certificate{certificate}

	_, acceptorErr := runHandshake(t, wildcard, member)
	require.ErrorContains(t, acceptorErr, memberName)
	dialerErr, _ := runHandshake(t, member, wildcard)
	require.ErrorContains(t, dialerErr, memberName)
	_, err = loadCredentials(directory)
	require.ErrorContains(t, err, "not a valid member certificate")
}

func TestCredentialsExpireWithTheFirstCertificateOfTheirChain(t *testing.T) {
	for _, lifetime := range []time.Duration{time.Hour, 2 * caLifetime} {
		synctest.Test(t, func(t *testing.T) {
			directory := issueModifiedCertificate(t, newRequest(t), func(template *x509.Certificate) { template.NotAfter = time.Now().Add(lifetime) })
			credentials, err := loadCredentials(directory)
			require.NoError(t, err)
			time.Sleep(min(lifetime, caLifetime))
			var metric dto.Metric
			require.NoError(t, certificateExpiry.Write(&metric))
			require.EqualValues(t, time.Now().Unix(), metric.GetGauge().GetValue())
			require.NoError(t, credentials.CheckExpiry())
			time.Sleep(time.Second)
			require.ErrorContains(t, credentials.CheckExpiry(), "expired")
		})
	}
	require.NoError(t, Credentials{}.CheckExpiry())
}
