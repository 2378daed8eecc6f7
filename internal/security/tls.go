// Package security decides who may talk to a process: TLS for every listener,
// mutual TLS between cluster members, and tokens with roles for API callers.
//
// A member proves itself with a certificate for memberName. Callers hold only a
// token and the public CA certificate, so they cannot speak the internal protocol.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"
)

// The files of a certificate directory.
const (
	CACertificateFile   = "ca.crt"
	CAKeyFile           = "ca.key"
	NodeCertificateFile = "node.crt"
	NodeKeyFile         = "node.key"
)

// memberName is the DNS name that marks the certificate of a cluster member.
// Members check it in place of each other's address, so nodes can move.
const memberName = "member.jorvik.internal"

// Options are the TLS flags of a cluster member.
type Options struct {
	CertDirectory string
	Insecure      bool
}

// AddFlags registers --cert-dir and --insecure.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.CertDirectory, "cert-dir", "", "`directory` with ca.crt, node.crt and node.key, from 'jorvik cert create'; enables TLS")
	// Off by default because anyone who reaches the ports can then read and change
	// all data. It saves certificate set-up on an isolated test network.
	flags.BoolVar(&o.Insecure, "insecure", false, "allow non-loopback addresses without TLS or tokens; only for isolated networks")
}

// Credentials are the TLS configurations of a member. Both are nil without TLS.
type Credentials struct {
	// Member serves both ends of a connection between members.
	Member *tls.Config
	// Public serves gRPC and HTTP, and asks for no client certificate.
	Public *tls.Config
}

// Load reads the certificates. Without them it refuses listenAddresses that are
// not on loopback, unless o.Insecure is set.
func (o Options) Load(listenAddresses ...string) (Credentials, error) {
	if o.CertDirectory == "" {
		return Credentials{}, o.checkExposure("--cert-dir", listenAddresses)
	}
	credentials, err := loadCredentials(o.CertDirectory)
	if err != nil {
		return Credentials{}, fmt.Errorf("--cert-dir %s: %w", o.CertDirectory, err)
	}
	return credentials, nil
}

func (o Options) checkExposure(missingFlag string, listenAddresses []string) error {
	for _, address := range listenAddresses {
		if !o.Insecure && !IsLoopback(address) {
			return fmt.Errorf("refusing to listen on %q, which is not a loopback address, without %s; on an isolated network, pass --insecure", address, missingFlag)
		}
	}
	return nil
}

// IsLoopback reports whether a HOST or HOST:PORT is reachable only from this machine.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && ip.IsLoopback())
}

func loadCredentials(directory string) (Credentials, error) {
	roots, err := loadRoots(filepath.Join(directory, CACertificateFile))
	if err != nil {
		return Credentials{}, err
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, NodeCertificateFile), filepath.Join(directory, NodeKeyFile))
	if err != nil {
		return Credentials{}, err
	}
	if err := verifyOwnCertificate(certificate, roots); err != nil {
		return Credentials{}, fmt.Errorf("%s is not a valid member certificate under %s: %w", NodeCertificateFile, CACertificateFile, err)
	}
	certificateExpiry.Set(float64(certificate.Leaf.NotAfter.Unix()))
	certificates := []tls.Certificate{certificate}
	return Credentials{
		Public: &tls.Config{MinVersion: tls.VersionTLS12, Certificates: certificates},
		Member: &tls.Config{
			MinVersion:             tls.VersionTLS13,
			Certificates:           certificates,
			RootCAs:                roots,
			ClientCAs:              roots,
			ClientAuth:             tls.RequireAndVerifyClientCert,
			ServerName:             memberName,
			SessionTicketsDisabled: true,
			// A server otherwise accepts any certificate that the CA has signed.
			VerifyConnection: func(state tls.ConnectionState) error {
				return state.PeerCertificates[0].VerifyHostname(memberName)
			},
		},
	}, nil
}

// verifyOwnCertificate finds at start-up what every peer would refuse later.
func verifyOwnCertificate(certificate tls.Certificate, roots *x509.CertPool) error {
	intermediates := x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: memberName, Roots: roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		if _, err := certificate.Leaf.Verify(options); err != nil {
			return err
		}
	}
	return nil
}

// LoadClientTLS returns the configuration of an API client that trusts caFile.
func LoadClientTLS(caFile string) (*tls.Config, error) {
	roots, err := loadRoots(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots}, nil
}

func loadRoots(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return nil, errors.New(path + " holds no PEM certificate")
	}
	return roots, nil
}
