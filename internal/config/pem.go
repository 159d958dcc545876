package config

import (
	"crypto/x509"
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// ParseRequests returns the certificate requests in a file of PEM or DER.
func ParseRequests(content []byte) ([]*x509.CertificateRequest, error) {
	return parseBlocks(content, "CERTIFICATE REQUEST", x509.ParseCertificateRequest)
}

// ParseCertificates returns the certificates in a file of PEM or DER.
func ParseCertificates(content []byte) ([]*x509.Certificate, error) {
	return parseBlocks(content, "CERTIFICATE", x509.ParseCertificate)
}

// parseBlocks passes over keys and text.
func parseBlocks[T any](content []byte, kind string, parse func([]byte) (T, error)) (all []T, _ error) {
	blocks, err := userfile.PEMBlocks(content)
	if err != nil {
		return nil, err
	}
	if len(blocks) == 0 {
		one, err := parse(content)
		if err != nil {
			return nil, fmt.Errorf("it holds no %s, in PEM or in DER", strings.ToLower(kind))
		}
		return []T{one}, nil
	}
	for i, block := range blocks {
		switch {
		case strings.TrimPrefix(block.Type, "NEW ") == kind:
			one, err := parse(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("PEM block %d: %w", i+1, err)
			}
			all = append(all, one)
		case !strings.HasSuffix(block.Type, " KEY") && block.Type != "EC PARAMETERS":
			return nil, fmt.Errorf("PEM block %d is a %.40q, and should be a %q", i+1, block.Type, kind)
		}
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("it holds a key, and no %s", strings.ToLower(kind))
	}
	return all, nil
}
