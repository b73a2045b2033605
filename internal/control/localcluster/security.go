package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/betterfield/freshpath/internal/security"
)

// SecurityDirectoryName is what security.Initialize fills in the directory of a secured local cluster.
const SecurityDirectoryName = "security"

// prepareSecurity sets IdentityDirectory for a cluster that is to be secured or once was, and returns the
// supervisor's access to the nodes.
func (o *Options) prepareSecurity() (security.Access, error) {
	directory := filepath.Join(o.Directory, SecurityDirectoryName)
	if _, err := os.Stat(directory); o.IdentityDirectory == "" && o.Host == nil && (o.IsSecure || !errors.Is(err, fs.ErrNotExist)) {
		if err := security.RenewIdentity(directory); err != nil {
			return security.Access{}, err
		}
		o.IdentityDirectory = filepath.Join(directory, security.IdentityDirectoryName)
	}
	if o.IdentityDirectory == "" {
		return security.Access{}, nil
	}
	var err error
	if o.IdentityDirectory, err = filepath.Abs(o.IdentityDirectory); err != nil {
		return security.Access{}, err
	}
	identity, err := security.LoadIdentity(o.IdentityDirectory)
	return identity.GetAccess(), err
}
