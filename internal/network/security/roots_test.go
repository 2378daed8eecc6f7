package security

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCAFileWithAnyDamagedCertificateIsRefused(t *testing.T) {
	request, otherRequest := newRequest(t), newRequest(t)
	credentials := createCredentials(t, request)
	require.NoError(t, CreateCertificate(otherRequest))
	readCA := func(directory string) string {
		content, err := os.ReadFile(filepath.Join(directory, CACertificateFile))
		require.NoError(t, err)
		return string(content)
	}
	own, other, path := readCA(request.Directory), readCA(otherRequest.Directory), filepath.Join(request.Directory, CACertificateFile)
	reload := func(content string) error {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return credentials.Reload()
	}

	lines := slices.Collect(strings.Lines(other))
	for index := range lines {
		damaged := strings.Join(slices.Delete(slices.Clone(lines), index, index+1), "")
		assert.ErrorContains(t, reload(own+damaged), CACertificateFile, "without line %d", index)
		assert.ErrorContains(t, reload(damaged+own), CACertificateFile, "without line %d", index)
	}
	for size := 1; size < len(other)-1; size++ {
		assert.ErrorContains(t, reload(own+other[:size]), CACertificateFile, "truncated to %d bytes", size)
	}
	block, _ := pem.Decode([]byte(other))
	certificate, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	for _, nameIndex := range []int{bytes.Index(block.Bytes, certificate.RawIssuer), bytes.LastIndex(block.Bytes, certificate.RawSubject)} {
		damaged := &pem.Block{Type: block.Type, Bytes: slices.Clone(block.Bytes)}
		damaged.Bytes[nameIndex+len(certificate.RawSubject)-1] ^= 1
		assert.ErrorContains(t, reload(own+string(pem.EncodeToMemory(damaged))), "certificate 2 of")
	}
	block.Bytes[len(block.Bytes)-1] ^= 1
	assert.ErrorContains(t, reload(own+string(pem.EncodeToMemory(block))), "certificate 2 of")
	_, err = LoadClientTLS(path)
	assert.ErrorContains(t, err, "certificate 2 of")

	for _, valid := range []string{own + other, "# The old CA\n" + own + "\nsubject=new\n" + strings.TrimSpace(other), strings.ReplaceAll(own+other, "\n", "\r\n")} {
		assert.NoError(t, reload(valid))
	}
}
