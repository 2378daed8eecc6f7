package security

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
)

const pemBlockStart = "-----BEGIN"

// pemBoundaryPattern matches the first and the last line of a block, whatever lies between them.
var pemBoundaryPattern = regexp.MustCompile(`-----(BEGIN|END)`)

// loadRoots fails if any certificate of the file is damaged, or looks so to crypto/x509. AppendCertsFromPEM would skip it.
func loadRoots(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks, isComplete := decodePEMBlocks(content)
	if !isComplete {
		return nil, errors.New(path + " has a PEM block that is damaged or truncated")
	}
	roots, certificateCount := x509.NewCertPool(), 0
	for _, block := range blocks {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificateCount++
		certificate, err := parseRoot(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d of %s is damaged or unsupported; replace or remove it: %w", certificateCount, path, err)
		}
		roots.AddCert(certificate)
	}
	if certificateCount == 0 {
		return nil, errors.New(path + " holds no PEM certificate")
	}
	return roots, nil
}

// decodePEMBlocks allows other text between the blocks. isComplete is false if pem.Decode has skipped a part of one.
func decodePEMBlocks(content []byte) (blocks []*pem.Block, isComplete bool) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	lastLine := content[bytes.LastIndexByte(content, '\n')+1:]
	endsInBoundary := len(lastLine) > 0 && bytes.HasPrefix([]byte(pemBlockStart), lastLine)
	return blocks, !endsInBoundary && len(pemBoundaryPattern.FindAllIndex(content, -1)) == 2*len(blocks)
}

// parseRoot also verifies a self-signed certificate, whose signature covers the bytes that parse with any value.
func parseRoot(encoded []byte) (*x509.Certificate, error) {
	root, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	hasOwnKeyID := len(root.AuthorityKeyId) == 0 || bytes.Equal(root.AuthorityKeyId, root.SubjectKeyId)
	if !hasOwnKeyID || !bytes.Equal(root.RawIssuer, root.RawSubject) {
		if wasSelfSigned(root) {
			return nil, errors.New("it has signed itself, but under another name or key ID")
		}
		return root, nil
	}
	err = root.CheckSignature(root.SignatureAlgorithm, root.RawTBSCertificate, root.Signature)
	if _, isObsolete := errors.AsType[x509.InsecureAlgorithmError](err); isObsolete || errors.Is(err, x509.ErrUnsupportedAlgorithm) {
		return root, nil // TLS does not need the signature of a root.
	}
	return root, err
}

// wasSelfSigned reports whether the certificate's own key has signed it with equal names and key IDs. Damage to one of those makes a root look like an intermediate.
func wasSelfSigned(certificate *x509.Certificate) bool {
	issuer, subject := certificate.RawIssuer, certificate.RawSubject
	authorityID, subjectID := certificate.AuthorityKeyId, certificate.SubjectKeyId
	for _, pair := range [][2][]byte{{issuer, subject}, {subject, issuer}, {authorityID, subjectID}, {subjectID, authorityID}} {
		damaged, original := pair[0], pair[1]
		if len(damaged) != len(original) || bytes.Equal(damaged, original) {
			continue
		}
		repaired := bytes.ReplaceAll(certificate.RawTBSCertificate, damaged, original)
		if certificate.CheckSignature(certificate.SignatureAlgorithm, repaired, certificate.Signature) == nil {
			return true
		}
	}
	return false
}
