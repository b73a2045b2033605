package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// certificateLifetime stays below the 825 days that Apple's TLS clients accept.
	certificateLifetime = 2 * 365 * 24 * time.Hour
	// maxClockSkew is how far behind a machine's wall clock may be when it first sees a certificate.
	maxClockSkew = 30 * 24 * time.Hour
	// adminName is that of the first credential.
	adminName = "admin"
)

var hostPattern = regexp.MustCompile(`^(\*\.)?[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)

// Initialize fills directory with an authority, an admin token and a node identity, and returns the
// identity's certificate. It keeps an existing authority, node key and token, and issues the certificate
// again for its earlier hosts and these.
func Initialize(directory string, hosts []string) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: NodeName}, NotBefore: time.Now().Add(-maxClockSkew), NotAfter: time.Now().Add(certificateLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	identityDirectory := filepath.Join(directory, IdentityDirectoryName)
	certificateFile, keyFile := filepath.Join(identityDirectory, certificateFileName), filepath.Join(identityDirectory, keyFileName)
	previous, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err == nil {
		template.DNSNames, template.IPAddresses = previous.Leaf.DNSNames, previous.Leaf.IPAddresses
	}
	if err := addHosts(template, append([]string{NodeName, "localhost", "127.0.0.1", "::1"}, hosts...)); err != nil {
		return nil, err
	}
	if err := createDirectory(identityDirectory); err != nil {
		return nil, err
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return nil, err
	}
	key, _ := previous.PrivateKey.(*ecdsa.PrivateKey)
	issued, err := writeCertificate(template, key, &authority, certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	return issued.Leaf, errors.Join(copyAuthority(directory), writeAdminCredential(directory))
}

// RenewIdentity is Initialize, unless directory has an identity and the authority's key has been moved away.
func RenewIdentity(directory string) error {
	if !hasFile(filepath.Join(directory, authorityKeyFileName)) && hasFile(filepath.Join(directory, IdentityDirectoryName, certificateFileName)) {
		return nil
	}
	_, err := Initialize(directory, nil)
	return err
}

// hasFile is true unless fileName is known to be absent.
func hasFile(fileName string) bool {
	_, err := os.Stat(fileName)
	return !errors.Is(err, fs.ErrNotExist)
}

func addHosts(template *x509.Certificate, hosts []string) error {
	for _, host := range hosts {
		host = strings.ToLower(strings.TrimSpace(host))
		switch address := net.ParseIP(host); {
		case address != nil && !slices.ContainsFunc(template.IPAddresses, address.Equal):
			template.IPAddresses = append(template.IPAddresses, address)
		case address != nil || slices.Contains(template.DNSNames, host):
		case hostPattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return fmt.Errorf("host=%.80q: expected a DNS name or an IP address, without a port", host)
		}
	}
	return nil
}

func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	certificateFile, keyFile := filepath.Join(directory, AuthorityFileName), filepath.Join(directory, authorityKeyFileName)
	if !hasFile(certificateFile) {
		if issuedFile := filepath.Join(directory, IdentityDirectoryName, certificateFileName); hasFile(issuedFile) {
			return tls.Certificate{}, fmt.Errorf("%s is missing, and a new authority would not match %s; put it back with %s, or use an empty directory", certificateFile, issuedFile, authorityKeyFileName)
		}
		return writeCertificate(&x509.Certificate{
			Subject:   pkix.Name{CommonName: "freshpath authority " + rand.Text()[:8]},
			NotBefore: time.Now().Add(-maxClockSkew), NotAfter: time.Now().Add(authorityLifetime),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true, BasicConstraintsValid: true,
		}, nil, nil, certificateFile, keyFile)
	}
	authority, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		err = fmt.Errorf("%s has an authority that cannot sign: %w", directory, err)
	}
	return authority, err
}

// writeCertificate generates a key if key is nil, and signs with that if issuer is nil.
func writeCertificate(template *x509.Certificate, key *ecdsa.PrivateKey, issuer *tls.Certificate, certificateFile, keyFile string) (issued tls.Certificate, err error) {
	if key == nil {
		if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
			return issued, err
		}
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encodedCertificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return issued, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return issued, err
	}
	if err := replaceFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600); err != nil {
		return issued, err
	}
	if err := replaceFile(certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encodedCertificate}), 0o644); err != nil {
		return issued, err
	}
	return tls.LoadX509KeyPair(certificateFile, keyFile)
}

func copyAuthority(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(directory, IdentityDirectoryName, AuthorityFileName), content, 0o644)
}

// writeAdminCredential does nothing if the identity has its credentials, so the token file can be moved away.
func writeAdminCredential(directory string) error {
	fileName := filepath.Join(directory, IdentityDirectoryName, credentialsFileName)
	if _, err := os.Stat(fileName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	admin := Credential{Name: adminName, IsAdmin: true}
	if err := replaceFile(filepath.Join(directory, AdminTokenFileName), []byte(admin.GenerateToken()+"\n"), 0o600); err != nil {
		return err
	}
	content, err := json.Marshal(credentialsFile{FormatVersion: credentialsFormatVersion, Credentials: []Credential{admin}})
	if err != nil {
		return err
	}
	return replaceFile(fileName, append(content, '\n'), 0o600)
}

// createDirectory creates directory and its missing ancestors durably, for their owner only.
func createDirectory(directory string) error {
	parent := filepath.Dir(directory)
	if !hasFile(parent) {
		if err := createDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// replaceFile is atomic and durable, and the content is never readable beyond mode, which package atomicfile cannot promise.
func replaceFile(fileName string, content []byte, mode fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(fileName), ".new-*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), fileName)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return err
	}
	return syncDirectory(filepath.Dir(fileName))
}
