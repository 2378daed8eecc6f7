package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

const (
	caLifetime = 10 * 365 * 24 * time.Hour
	// maxClockSkew backdates certificates, so that a node with a slow clock accepts them.
	maxClockSkew = 24 * time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// CertificateRequest describes the certificate directory of one member.
type CertificateRequest struct {
	// CADirectory holds the CA's certificate and key, which are created if both are absent.
	CADirectory string
	// Directory receives the member's certificate and key, and the CA's certificate.
	Directory string
	// Hosts are the names and IP addresses under which API callers reach the
	// member. Loopback is always included.
	Hosts    []string
	Lifetime time.Duration
}

// CreateCertificate writes a directory for --cert-dir. It overwrites no file.
func CreateCertificate(request CertificateRequest) error {
	template, err := newMemberTemplate(request)
	if err != nil {
		return err
	}
	if filepath.Clean(request.CADirectory) == filepath.Clean(request.Directory) {
		return fmt.Errorf("directory %s is also the CA's; keep the CA's key off the nodes", request.Directory)
	}
	for _, name := range []string{CACertificateFile, NodeCertificateFile, NodeKeyFile} {
		if path := filepath.Join(request.Directory, name); !isAbsent(path) {
			return fmt.Errorf("%s already exists; choose a new directory", path)
		}
	}
	ca, err := loadOrCreateCA(request.CADirectory)
	if err != nil {
		return fmt.Errorf("CA in %s: %w", request.CADirectory, err)
	}
	if template.NotAfter.After(ca.Leaf.NotAfter) {
		template.NotAfter = ca.Leaf.NotAfter
	}
	if err := issueCertificate(template, &ca, request.Directory, NodeCertificateFile, NodeKeyFile); err != nil {
		return err
	}
	return writePEM(filepath.Join(request.Directory, CACertificateFile), "CERTIFICATE", ca.Leaf.Raw, 0o644)
}

func newMemberTemplate(request CertificateRequest) (*x509.Certificate, error) {
	if request.Lifetime <= 0 {
		return nil, fmt.Errorf("certificate lifetime %s is not positive", request.Lifetime)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Jorvik member"},
		NotAfter:    time.Now().Add(request.Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{memberName, "localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	for _, host := range request.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if hostNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf("host %q is neither a DNS name nor an IP address; omit any scheme and port", host)
		}
	}
	return template, nil
}

func loadOrCreateCA(directory string) (tls.Certificate, error) {
	certificatePath, keyPath := filepath.Join(directory, CACertificateFile), filepath.Join(directory, CAKeyFile)
	if isAbsent(certificatePath) && isAbsent(keyPath) {
		template := &x509.Certificate{
			Subject:               pkix.Name{CommonName: "Jorvik CA " + rand.Text()[:8]},
			NotAfter:              time.Now().Add(caLifetime),
			KeyUsage:              x509.KeyUsageCertSign,
			IsCA:                  true,
			BasicConstraintsValid: true,
			MaxPathLenZero:        true,
		}
		if err := issueCertificate(template, nil, directory, CACertificateFile, CAKeyFile); err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(certificatePath, keyPath)
}

// issueCertificate writes a new key and its certificate, which is self-signed if ca is nil.
func issueCertificate(template *x509.Certificate, ca *tls.Certificate, directory, certificateFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	issuer, issuerKey := template, crypto.PrivateKey(key)
	if ca != nil {
		issuer, issuerKey = ca.Leaf, ca.PrivateKey
	}
	template.NotBefore = time.Now().Add(-maxClockSkew)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := writePEM(filepath.Join(directory, keyFile), "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return writePEM(filepath.Join(directory, certificateFile), "CERTIFICATE", certificate, 0o644)
}

func writePEM(path, blockType string, content []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Sync(), file.Close())
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
