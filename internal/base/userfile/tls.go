package userfile

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"
)

// ReadPEM returns all the blocks of a file, spelt so that crypto/tls and crypto/x509 pass over none.
func ReadPEM(path string) (text []byte, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks, err := PEMBlocks(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if len(blocks) == 0 {
		return nil, fmt.Errorf("%s is not PEM, which has a line with BEGIN; openssl converts DER and PKCS #12", path)
	}
	for _, block := range blocks {
		text = append(text, pem.EncodeToMemory(block)...)
	}
	return text, nil
}

// LoadKeyPair is [tls.LoadX509KeyPair] by way of [ReadPEM].
func LoadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	if certificateFile == "" || keyFile == "" {
		return tls.Certificate{}, errors.New("only one of the two files is named")
	}
	certificate, err := ReadPEM(certificateFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ReadPEM(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(certificate, key)
	// PKCS #8 has the word in its BEGIN line, and the older forms in a header.
	if err != nil && strings.Contains(string(key), "ENCRYPTED") {
		err = fmt.Errorf(`%s is encrypted with a passphrase; "openssl pkey -in %[1]s -out PLAIN" writes it without one`, keyFile)
	}
	return pair, err
}
