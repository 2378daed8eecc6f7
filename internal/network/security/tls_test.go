package security

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newRequest(t *testing.T) CertificateRequest {
	root := t.TempDir()
	return CertificateRequest{
		CADirectory: filepath.Join(root, "ca"), Directory: filepath.Join(root, "node"),
		Hosts: []string{"node1.example.com", "10.0.0.1"}, Lifetime: time.Hour,
	}
}

func createCredentials(t *testing.T, request CertificateRequest) Credentials {
	require.NoError(t, CreateCertificate(request))
	credentials, err := Options{CertDirectory: request.Directory}.Load("0.0.0.0:7400")
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the error of each end.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (clientErr, serverErr error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	defer serverSocket.Close()
	result := make(chan error)
	go func() { result <- tls.Server(serverSocket, serverConfig).Handshake() }()
	return tls.Client(clientSocket, clientConfig).Handshake(), <-result
}

func TestOnlyLoopbackIsAllowedWithoutCredentials(t *testing.T) {
	for address, isAllowed := range map[string]bool{
		"127.0.0.1:7400": true, "127.8.8.8:1": true, "[::1]:7400": true, "localhost:7400": true,
		":7400": false, "0.0.0.0:7400": false, "[::]:7400": false, "10.0.0.1:7400": false, "localhost.example.com:7400": false, "": false,
	} {
		_, tlsErr := Options{}.Load("127.0.0.1:1", address)
		_, tokenErr := Options{}.LoadAuthenticator("", address)
		if isAllowed {
			require.NoError(t, tlsErr, address)
			require.NoError(t, tokenErr, address)
		} else {
			require.ErrorContains(t, tlsErr, "--cert-dir", address)
			require.ErrorContains(t, tokenErr, "--token-file", address)
		}
		_, err := Options{Insecure: true}.Load(address)
		require.NoError(t, err)
	}
}

func TestClientVerifiesHostName(t *testing.T) {
	request := newRequest(t)
	credentials := createCredentials(t, request)
	clientConfig, err := LoadClientTLS(filepath.Join(request.Directory, CACertificateFile))
	require.NoError(t, err)
	for host, isValid := range map[string]bool{"node1.example.com": true, "10.0.0.1": true, "127.0.0.1": true, "node2.example.com": false} {
		clientConfig.ServerName = host
		clientErr, _ := runHandshake(t, clientConfig, credentials.Public)
		require.Equal(t, isValid, clientErr == nil, "%s: %v", host, clientErr)
	}
}

func TestOtherCertificateOfSameCAIsNoMember(t *testing.T) {
	request := newRequest(t)
	member := createCredentials(t, request).Member
	ca, err := loadOrCreateCA(request.CADirectory)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"checkout"}, NotAfter: time.Now().Add(time.Hour), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	directory := t.TempDir()
	require.NoError(t, issueCertificate(template, &ca, directory, NodeCertificateFile, NodeKeyFile))
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, NodeCertificateFile), filepath.Join(directory, NodeKeyFile))
	require.NoError(t, err)
	caller := member.Clone()
	caller.Certificates = []tls.Certificate{certificate}
	_, serverErr := runHandshake(t, caller, member)
	require.ErrorContains(t, serverErr, memberName)

	request.Directory += "2"
	clientErr, serverErr := runHandshake(t, createCredentials(t, request).Member, member)
	require.NoError(t, clientErr)
	require.NoError(t, serverErr)
}

func TestOldTLSVersionsAreRefused(t *testing.T) {
	credentials := createCredentials(t, newRequest(t))
	for serverConfig, minVersion := range map[*tls.Config]uint16{credentials.Public: tls.VersionTLS12, credentials.Member: tls.VersionTLS13} {
		for _, version := range []uint16{minVersion - 1, minVersion} {
			caller := credentials.Member.Clone()
			caller.MinVersion, caller.MaxVersion = version, version
			_, serverErr := runHandshake(t, caller, serverConfig)
			require.Equal(t, version == minVersion, serverErr == nil, "%s: %v", tls.VersionName(version), serverErr)
		}
	}
}

func concatenateFiles(t *testing.T, target string, sources ...string) {
	var combined []byte
	for _, source := range sources {
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		combined = append(combined, content...)
	}
	require.NoError(t, os.WriteFile(target, combined, 0o600))
}

func requireMembership(t *testing.T, clientDirectory, serverDirectory string) {
	client, err := loadCredentials(clientDirectory)
	require.NoError(t, err)
	server, err := loadCredentials(serverDirectory)
	require.NoError(t, err)
	require.NoError(t, errors.Join(runHandshake(t, client.Member, server.Member)))
}

func TestMembersOfOldAndNewCAConnectDuringItsReplacement(t *testing.T) {
	former, current := newRequest(t), newRequest(t)
	for _, request := range []CertificateRequest{former, current} {
		require.NoError(t, CreateCertificate(request))
	}
	for _, request := range []CertificateRequest{former, current} {
		concatenateFiles(t, filepath.Join(request.Directory, CACertificateFile),
			filepath.Join(former.CADirectory, CACertificateFile), filepath.Join(current.CADirectory, CACertificateFile))
	}
	requireMembership(t, former.Directory, current.Directory)
	requireMembership(t, current.Directory, former.Directory)
}

func TestMemberCertificateMayComeFromAnIntermediateCA(t *testing.T) {
	request, rootDirectory := newRequest(t), t.TempDir()
	newTemplate := func(name string) *x509.Certificate {
		return &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(2 * time.Hour),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
		}
	}
	require.NoError(t, issueCertificate(newTemplate("root"), nil, rootDirectory, CACertificateFile, CAKeyFile))
	root, err := loadOrCreateCA(rootDirectory)
	require.NoError(t, err)
	require.NoError(t, issueCertificate(newTemplate("intermediate"), &root, request.CADirectory, CACertificateFile, CAKeyFile))
	require.NoError(t, CreateCertificate(request))
	concatenateFiles(t, filepath.Join(request.Directory, CACertificateFile), filepath.Join(rootDirectory, CACertificateFile))
	_, err = loadCredentials(request.Directory)
	require.ErrorContains(t, err, "not a valid member certificate")

	chain := filepath.Join(request.Directory, NodeCertificateFile)
	concatenateFiles(t, chain, chain, filepath.Join(request.CADirectory, CACertificateFile))
	requireMembership(t, request.Directory, request.Directory)
}

func TestCertificateUnderAnotherCAIsRefusedAtLoad(t *testing.T) {
	first, second := newRequest(t), newRequest(t)
	createCredentials(t, first)
	createCredentials(t, second)
	require.NoError(t, os.Rename(filepath.Join(second.Directory, CACertificateFile), filepath.Join(first.Directory, CACertificateFile)))
	_, err := Options{CertDirectory: first.Directory}.Load()
	require.ErrorContains(t, err, "not a valid member certificate")
}

func TestCreateCertificateProtectsKeys(t *testing.T) {
	request := newRequest(t)
	require.NoError(t, CreateCertificate(request))
	for _, path := range []string{filepath.Join(request.CADirectory, CAKeyFile), filepath.Join(request.Directory, NodeKeyFile)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm())
	}
	require.NoFileExists(t, filepath.Join(request.Directory, CAKeyFile))
	require.ErrorContains(t, CreateCertificate(request), "already exists")

	request.Directory += "2"
	require.NoError(t, os.Remove(filepath.Join(request.CADirectory, CAKeyFile)))
	require.ErrorIs(t, CreateCertificate(request), os.ErrNotExist, "a CA without its key is not replaced")
	request.Hosts = []string{"node1:7400"}
	require.ErrorContains(t, CreateCertificate(request), "neither a DNS name nor an IP address")
}
