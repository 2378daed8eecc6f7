// Package security decides who may talk to a process: TLS for every listener,
// mutual TLS between cluster members, and tokens with roles for API callers.
//
// A member proves itself with a certificate for memberName. Callers hold only a
// token and the public CA certificate, so they cannot speak the internal protocol.
package security

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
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
	// ExpiresAt is when the certificate, or one that its chain needs, expires. It is zero without TLS.
	// A reload does not change it.
	ExpiresAt time.Time

	directory string
	// reloaded holds the credentials that Reload has read last, or nil. The field is nil without TLS.
	reloaded *atomic.Pointer[Credentials]
}

// Reload reads the certificate directory again, for every later handshake of Member and Public. Open connections
// stay. After an error the previous certificates remain in use.
func (c Credentials) Reload() error {
	if c.reloaded == nil {
		return nil
	}
	next, err := loadCredentials(c.directory)
	if err != nil {
		certificateReloadErrors.Inc()
		return fmt.Errorf("--cert-dir %s: %w", c.directory, err)
	}
	c.reloaded.Store(&next)
	return nil
}

// enableReload makes c's configurations, and their clones, follow Reload.
func (c *Credentials) enableReload(directory string) {
	reloaded, initial := new(atomic.Pointer[Credentials]), c.Public.Certificates
	c.directory, c.reloaded = directory, reloaded
	c.Member.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if latest := reloaded.Load(); latest != nil {
			return latest.Member, nil
		}
		return nil, nil
	}
	// GetConfigForClient would discard the NextProtos that gRPC and net/http set on their clones.
	c.Public.Certificates, c.Public.GetCertificate = nil, func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if latest := reloaded.Load(); latest != nil {
			return &latest.Public.Certificates[0], nil
		}
		return &initial[0], nil
	}
}

// GetDialerConfig returns the current configuration of member for a dialer. crypto/tls follows a reload only for an acceptor.
func GetDialerConfig(member *tls.Config) *tls.Config {
	if member.GetConfigForClient != nil {
		if latest, _ := member.GetConfigForClient(nil); latest != nil {
			return latest
		}
	}
	return member
}

// CheckExpiry returns an error once no peer or caller can open a connection with these credentials.
func (c Credentials) CheckExpiry() error {
	if c.reloaded != nil {
		c = *cmp.Or(c.reloaded.Load(), &c)
	}
	if !c.ExpiresAt.IsZero() && time.Now().After(c.ExpiresAt) {
		return runbook.CertificateExpired.Errorf(
			"the certificate chain in --cert-dir expired at %s; renew it, and send the process SIGHUP",
			c.ExpiresAt.Format(time.RFC3339))
	}
	return nil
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
	credentials.enableReload(o.CertDirectory)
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
	expiresAt, err := verifyOwnCertificate(certificate, roots)
	if err != nil {
		return Credentials{}, fmt.Errorf("%s is not a valid member certificate under %s: %w", NodeCertificateFile, CACertificateFile, err)
	}
	certificateExpiry.Set(float64(expiresAt.Unix()))
	certificates := []tls.Certificate{certificate}
	return Credentials{
		ExpiresAt: expiresAt,
		Public:    &tls.Config{MinVersion: tls.VersionTLS12, Certificates: certificates},
		Member: &tls.Config{
			MinVersion:             tls.VersionTLS13,
			Certificates:           certificates,
			RootCAs:                roots,
			ClientCAs:              roots,
			ClientAuth:             tls.RequireAndVerifyClientCert,
			ServerName:             memberName,
			SessionTicketsDisabled: true,
			// An acceptor otherwise admits any certificate that the CA has signed, and a dialer a wildcard.
			VerifyConnection: func(state tls.ConnectionState) error {
				return checkMemberName(state.PeerCertificates[0])
			},
		},
	}, nil
}

// checkMemberName differs from x509.Certificate.VerifyHostname in that no wildcard matches.
func checkMemberName(certificate *x509.Certificate) error {
	if !slices.ContainsFunc(certificate.DNSNames, func(name string) bool { return strings.EqualFold(name, memberName) }) {
		return fmt.Errorf("the certificate has the DNS names %q, and a member needs exactly %s", certificate.DNSNames, memberName)
	}
	return nil
}

// verifyOwnCertificate finds at start-up what every peer would refuse later.
func verifyOwnCertificate(certificate tls.Certificate, roots *x509.CertPool) (expiresAt time.Time, err error) {
	intermediates := x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return time.Time{}, err
		}
		intermediates.AddCert(intermediate)
	}
	var expiries []time.Time
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: memberName, Roots: roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		chains, err := certificate.Leaf.Verify(options)
		if err != nil {
			return time.Time{}, err
		}
		expiries = append(expiries, computeExpiry(chains))
	}
	return slices.MinFunc(expiries, time.Time.Compare), checkMemberName(certificate.Leaf)
}

// computeExpiry returns when the last of chains has an expired certificate.
func computeExpiry(chains [][]*x509.Certificate) (expiresAt time.Time) {
	for _, chain := range chains {
		earliest := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if earliest.NotAfter.After(expiresAt) {
			expiresAt = earliest.NotAfter
		}
	}
	return expiresAt
}

// LoadClientTLS returns the configuration of an API client that trusts caFile.
func LoadClientTLS(caFile string) (*tls.Config, error) {
	roots, err := loadRoots(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots}, nil
}
