package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

const maxCertificateDays = 3650

func newCertCommand() *cobra.Command {
	return newGroupCommand("cert", "Manage TLS certificates", newCertCreateCommand())
}

func newCertCreateCommand() *cobra.Command {
	var request security.CertificateRequest
	var dayCount int
	command := &cobra.Command{
		Use:   "create --ca-dir DIR --cert-dir DIR [--host HOST]...",
		Short: "Create the certificate directory of a server or gateway",
		Long: `Create the certificate directory of a server or gateway, signed by the CA in --ca-dir.
The first run creates the CA. Keep its key off the nodes. API callers need only ca.crt.`,
		Example: `  jorvik cert create --ca-dir ./ca --cert-dir ./certs/node1 --host node1.example.com --host 10.0.0.1`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if request.CADirectory == "" || request.Directory == "" {
				return newUsageError("--ca-dir and --cert-dir are required")
			}
			if dayCount < 1 || dayCount > maxCertificateDays {
				return newUsageError("--days is %d, expected 1 to %d", dayCount, maxCertificateDays)
			}
			request.Lifetime = time.Duration(dayCount) * 24 * time.Hour
			caKeyPath := filepath.Join(request.CADirectory, security.CAKeyFile)
			_, caError := os.Lstat(caKeyPath)
			if err := security.CreateCertificate(request); err != nil {
				return err
			}
			if caError != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "created a new certificate authority, whose key is %s; all members of a cluster need the same one\n", caKeyPath)
			}
			for _, name := range []string{security.CACertificateFile, security.NodeCertificateFile, security.NodeKeyFile} {
				fmt.Fprintln(cmd.OutOrStdout(), filepath.Join(request.Directory, name))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&request.CADirectory, "ca-dir", "", "`directory` of the CA's certificate and key")
	flags.StringVar(&request.Directory, "cert-dir", "", "`directory` to write, for the --cert-dir of a server or gateway")
	flags.StringSliceVar(&request.Hosts, "host", nil, "DNS `name` or IP address that callers use for the node; repeatable")
	flags.IntVar(&dayCount, "days", 730, "`count` of days until the certificate expires")
	return command
}
