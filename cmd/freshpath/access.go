package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// tokenVariable has no flag, because other users can read a command line.
const tokenVariable = "FRESHPATH_TOKEN"

// accessFlags apply to every command.
type accessFlags struct {
	CAFile      string `name:"ca-file" group:"Security" env:"FRESHPATH_CA_FILE" help:"ca.crt of a secured cluster." placeholder:"FILE"`
	TokenFile   string `group:"Security" env:"FRESHPATH_TOKEN_FILE" help:"File with the token of a credential. FRESHPATH_TOKEN can hold the token itself." placeholder:"FILE"`
	IdentityDir string `group:"Security" help:"Node identity from 'security init'. It secures a node, and gives any other command admin access." placeholder:"DIRECTORY"`
}

// loadAccess prefers --identity-dir, then a token, and then the node identity of the cluster that runs
// in clusterDirectory.
func (f *accessFlags) loadAccess(clusterDirectory string) (_ security.Access, err error) {
	token, identityDirectory := strings.TrimSpace(os.Getenv(tokenVariable)), f.IdentityDir
	if identityDirectory != "" {
		token = ""
	} else if f.TokenFile != "" {
		if token, err = security.ReadToken(f.TokenFile); err != nil {
			return security.Access{}, err
		}
	}
	if identityDirectory == "" && clusterDirectory != "" {
		// The command itself reports a directory without a cluster.
		manifest, _ := localcluster.ReadWaitingManifest(clusterDirectory)
		identityDirectory = manifest.IdentityDirectory
	}
	switch {
	case identityDirectory != "" && token == "":
		identity, err := security.LoadIdentity(identityDirectory)
		return identity.GetAccess(), err
	case identityDirectory != "" || f.CAFile != "":
		return security.LoadAccess(cmp.Or(f.CAFile, filepath.Join(identityDirectory, security.AuthorityFileName)), token)
	case token != "":
		return security.Access{}, errors.New("a token is sent only over TLS: pass --ca-file, or omit the token for a cluster without security")
	}
	return security.Access{}, nil
}

// clusterFinder is a command that finds a cluster by --address or --dir.
type clusterFinder interface {
	// findClusterID returns "" if the ID is not known before the command runs.
	findClusterID(ctx context.Context) (string, error)
}

// bindAccess passes the access and the cluster ID, in its context, to every clusterFinder. The commands
// that start nodes take the flags instead.
func (f *accessFlags) bindAccess(ctx context.Context, parsed *kong.Context) error {
	parsed.Bind(f)
	command, isFinder := parsed.Selected().Target.Addr().Interface().(clusterFinder)
	if !isFinder {
		return nil
	}
	var clusterDirectory string
	for _, flag := range parsed.Flags() {
		if flag.Name == "dir" {
			clusterDirectory, _ = parsed.FlagValue(flag).(string)
		}
	}
	access, err := f.loadAccess(clusterDirectory)
	if err != nil {
		return err
	}
	ctx = security.WithAccess(ctx, access)
	clusterID, err := command.findClusterID(ctx)
	parsed.BindTo(wire.WithClusterID(ctx, clusterID), (*context.Context)(nil))
	return err
}

// dialClient is freshpath.Dial with the access of ctx.
func dialClient(ctx context.Context, options freshpath.Options) (*freshpath.Client, error) {
	access := security.GetAccess(ctx)
	options.TLSConfig, options.Token = access.TLSConfig, access.Token
	return freshpath.Dial(ctx, options)
}
