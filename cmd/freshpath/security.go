package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/security"
)

type securityCommand struct {
	Init securityInitCommand `cmd:"" help:"Make an authority, a node identity and an admin token. Run again, it renews the node certificate."`
}

type securityInitCommand struct {
	Dir      string   `required:"" help:"Directory for the files; it is created if absent." placeholder:"S"`
	Host     []string `help:"Names or addresses at which clients reach nodes, besides loopback. *.example.com is allowed." placeholder:"HOST"`
	Topology string   `help:"Add the hosts of this topology file." placeholder:"FILE"`
}

func (c *securityInitCommand) Run() error {
	hosts, err := c.listHosts()
	if err != nil {
		return err
	}
	certificate, err := security.Initialize(c.Dir, hosts)
	if err != nil {
		return err
	}
	hosts = certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	fmt.Printf("The node certificate is valid until %s for %s.\n", certificate.NotAfter.Format(time.DateOnly), strings.Join(hosts, ", "))
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintf(table, "  %s\tsecret; copy it to every node and pass it as --identity-dir\n", filepath.Join(c.Dir, security.IdentityDirectoryName))
	_, _ = fmt.Fprintf(table, "  %s\tpublic; give it to clients, and pass it as --ca-file\n", filepath.Join(c.Dir, security.AuthorityFileName))
	_, _ = fmt.Fprintf(table, "  %s\tsecret; pass it as --token-file\n", filepath.Join(c.Dir, security.AdminTokenFileName))
	return table.Flush()
}

func (c *securityInitCommand) listHosts() ([]string, error) {
	if c.Topology == "" {
		return c.Host, nil
	}
	placement, err := config.LoadTopology(c.Topology)
	if err != nil {
		return nil, err
	}
	hosts := c.Host
	for _, member := range placement.ListAllNodes() {
		for _, address := range []string{member.HTTPAddress, member.RESPAddress} {
			if host, _, err := net.SplitHostPort(address); err == nil {
				hosts = append(hosts, host)
			}
		}
	}
	return hosts, nil
}

type credentialCommand struct {
	Add    credentialAddCommand    `cmd:"" help:"Add a credential, and print its token once."`
	Revoke credentialRevokeCommand `cmd:"" help:"Revoke a credential, and close its connections."`
	List   credentialListCommand   `cmd:"" help:"Print the credentials, without their tokens."`
}

type credentialChangeFlags struct {
	Name string `arg:"" help:"Name of the credential."`
	fleetFlags
	Timeout time.Duration `default:"10s" help:"How long to wait for the source, and then for the nodes to confirm."`
}

type credentialAddCommand struct {
	credentialChangeFlags
	Read  []string `help:"Paths that it may read, or '*'." placeholder:"PATH"`
	Write []string `help:"Paths that it may write, or '*'." placeholder:"PATH"`
	Admin bool     `help:"Allow every path, and every operation on the cluster."`
}

func (c *credentialAddCommand) Run(ctx context.Context) error {
	cluster, err := c.connect(ctx, c.Timeout)
	if err != nil {
		return err
	}
	// Standard output holds only the token, so that it can be redirected to a file.
	cluster.Output = os.Stderr
	credential := security.Credential{Name: c.Name, Read: c.Read, Write: c.Write, IsAdmin: c.Admin}
	token := credential.GenerateToken()
	if err = cluster.Apply(ctx, settings.Change{AddCredential: &credential}); err == nil || errors.Is(err, fleet.ErrUnconfirmed) {
		_, printErr := fmt.Println(token)
		return errors.Join(err, printErr)
	}
	return err
}

type credentialRevokeCommand struct{ credentialChangeFlags }

func (c *credentialRevokeCommand) Run(ctx context.Context) error {
	cluster, err := c.connect(ctx, c.Timeout)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(cluster.Document.Credentials, func(credential security.Credential) bool { return credential.Name == c.Name }) {
		cluster.RefreshDocument(ctx)
	}
	credentials, err := listCredentials(cluster.Document)
	if err != nil {
		return err
	}
	var names []string
	for _, credential := range credentials {
		names = append(names, credential.Name)
	}
	// The leader accepts an absent name, so that a retry is harmless. The error omits it: it could be a token.
	if !slices.Contains(names, c.Name) && !slices.Contains(cluster.Document.RevokedNames, c.Name) {
		return fmt.Errorf("no credential has that name; %s", yamlfile.SuggestName(c.Name, names))
	}
	return cluster.RevokeCredential(ctx, c.Name)
}

func listCredentials(document *settings.Document) ([]security.Credential, error) {
	if len(document.Credentials) == 0 {
		return nil, errors.New("the cluster shows no credentials: it has none, or the caller has no admin access")
	}
	return document.Credentials, nil
}

type credentialListCommand struct{ fleetFlags }

func (c *credentialListCommand) Run(ctx context.Context) error {
	document, err := c.fetchDocument(ctx)
	if err != nil {
		return err
	}
	credentials, err := listCredentials(document)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tADMIN\tREAD\tWRITE")
	for _, credential := range credentials {
		if credential.IsAdmin {
			credential.Read, credential.Write = []string{security.AllPaths}, []string{security.AllPaths}
		}
		_, _ = fmt.Fprintf(table, "%s\t%t\t%s\t%s\n", credential.Name, credential.IsAdmin,
			cmp.Or(strings.Join(credential.Read, ","), "-"), cmp.Or(strings.Join(credential.Write, ","), "-"))
	}
	return table.Flush()
}
