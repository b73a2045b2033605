package settings

import (
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/security"
)

// GetCredentials returns the stored credentials or, while there have never been any, the node's initial ones.
func (d *Document) GetCredentials(guard *security.Guard) []security.Credential {
	if d.CredentialsVersion == 0 && guard != nil {
		return guard.GetInitialCredentials()
	}
	return d.Credentials
}

// applyCredentials returns the successor of current with the credentials that c leaves. caller cannot
// revoke itself, so an admin credential remains.
func (c *Change) applyCredentials(current *Document, guard *security.Guard, caller *security.Principal) (*Document, error) {
	switch {
	case c.AddCredential == nil && c.RevokeCredential == "":
		return current, nil
	case guard == nil:
		return nil, errors.New("the cluster runs without security, so a credential would have no effect; start its nodes with --identity-dir")
	case c.RevokeCredential == caller.GetName():
		return nil, fmt.Errorf("credential %s cannot revoke itself; use another admin credential", c.RevokeCredential)
	}
	previous := current.GetCredentials(guard)
	credentials := slices.DeleteFunc(slices.Clone(previous), func(credential security.Credential) bool { return credential.Name == c.RevokeCredential })
	isChanged := len(credentials) < len(previous)
	remainingCount := len(credentials)
	if c.AddCredential != nil {
		configuration, err := current.ParseConfig()
		if err == nil {
			added := *c.AddCredential
			added.Issuers = caller.DeriveIssuers(current.CredentialsVersion)
			credentials, err = security.AddCredential(credentials, added, configuration)
		}
		if err != nil {
			return nil, err
		}
		isChanged = isChanged || len(credentials) > remainingCount
	}
	if !isChanged {
		return current, nil
	}
	next := *current
	next.CredentialsVersion, next.Credentials = current.CredentialsVersion+1, credentials
	return &next, nil
}
