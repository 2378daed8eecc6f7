package security

import (
	"crypto/tls"
	"crypto/x509"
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
