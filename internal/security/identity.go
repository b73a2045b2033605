package security

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// NodeName is the DNS name that marks a certificate as a node's. Nodes verify it in place of each other's
// host names. No public authority issues it.
const NodeName = "freshpath-node"

// The files of a directory that Initialize has filled.
const (
	// AuthorityFileName is in the identity directory too.
	AuthorityFileName    = "ca.crt"
	authorityKeyFileName = "ca.key"
	// AdminTokenFileName holds the token of the first credential.
	AdminTokenFileName = "admin.token"
	// IdentityDirectoryName is what every machine needs, with the three files below.
	IdentityDirectoryName = "node"
	certificateFileName   = "node.crt"
	keyFileName           = "node.key"
	credentialsFileName   = "credentials.json"
)

const credentialsFormatVersion = 1

type credentialsFile struct {
	FormatVersion int          `json:"format_version"`
	Credentials   []Credential `json:"credentials"`
}

// Identity is a node's certificate, the authorities that it trusts and the credentials of a new cluster.
type Identity struct {
	serverConfig, clientConfig *tls.Config
	initialCredentials         []Credential
	expiresAt                  time.Time
	// grantKey derives from the node's private key.
	grantKey []byte
}

// LoadIdentity reads an identity directory, and refuses a certificate that other nodes would refuse.
func LoadIdentity(directory string) (*Identity, error) {
	identity, err := loadIdentity(directory)
	if err != nil {
		return nil, fmt.Errorf("identity directory %s (`freshpath security init --dir S` makes S/%s): %w", directory, IdentityDirectoryName, err)
	}
	return identity, nil
}

func loadIdentity(directory string) (*Identity, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName))
	if err != nil {
		return nil, err
	}
	clientConfig, err := loadClientConfig(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, err
	}
	clientConfig.Certificates = []tls.Certificate{certificate}
	identity := &Identity{clientConfig: clientConfig, serverConfig: &tls.Config{
		Certificates: clientConfig.Certificates, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true,
		// A client has no certificate, and Guard decides what a connection without one may do.
		ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: clientConfig.RootCAs,
		GetConfigForClient: waitForHandshakeTurn,
	}}
	if identity.expiresAt, err = verifyCertificate(certificate, clientConfig.RootCAs); err != nil {
		return nil, fmt.Errorf("%s: %w", certificateFileName, err)
	}
	privateKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err == nil {
		identity.grantKey, err = hkdf.Key(sha256.New, privateKey, nil, grantPrefix, sha256.Size)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", keyFileName, err)
	}
	identity.initialCredentials, err = readCredentials(filepath.Join(directory, credentialsFileName))
	return identity, err
}

func loadClientConfig(authorityFile string) (*tls.Config, error) {
	content, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityFile)
	}
	return &tls.Config{RootCAs: authorities, ServerName: NodeName, MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true}, nil
}

func verifyCertificate(certificate tls.Certificate, authorities *x509.CertPool) (expiresAt time.Time, err error) {
	if !slices.Contains(certificate.Leaf.DNSNames, NodeName) {
		return expiresAt, fmt.Errorf("it lacks the DNS name %s", NodeName)
	}
	intermediates := x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return expiresAt, err
		}
		intermediates.AddCert(intermediate)
	}
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{Roots: authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		if chains, err = certificate.Leaf.Verify(options); err != nil {
			return expiresAt, err
		}
	}
	return slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter, nil
}

// readCredentials returns none if the file is absent, as beside a certificate from another authority.
func readCredentials(fileName string) ([]Credential, error) {
	content, err := os.ReadFile(fileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file credentialsFile
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", credentialsFileName, err)
	}
	if file.FormatVersion != credentialsFormatVersion {
		return nil, fmt.Errorf("%s has format_version=%d, expected %d", credentialsFileName, file.FormatVersion, credentialsFormatVersion)
	}
	return file.Credentials, nil
}

// GetAccess returns what the node presents to others. It is the zero value for a nil i.
func (i *Identity) GetAccess() Access {
	if i == nil {
		return Access{}
	}
	return Access{TLSConfig: i.clientConfig}
}
