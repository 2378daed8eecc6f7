package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Manage API tokens", newTokenCreateCommand())
}

func newTokenCreateCommand() *cobra.Command {
	var path, name, roleName string
	var maxRate int
	command := &cobra.Command{
		Use:   "create --token-file FILE --name NAME --role ROLE",
		Short: "Create an API token and print it",
		Long: `Create an API token, print it, and append its hash to the file that gateways read with
--token-file. The token itself is stored nowhere. To revoke it, delete its line.`,
		Example: `  jorvik token create --token-file ./tokens --name checkout --role order`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if path == "" || name == "" || roleName == "" {
				return newUsageError("--token-file, --name and --role are required")
			}
			role, err := security.ParseRole(roleName)
			if err != nil {
				return newUsageError("%v", err)
			}
			if cmd.Flags().Changed("max-rate") && maxRate < 1 {
				return newUsageError("--max-rate is %d; the minimum is 1", maxRate)
			}
			token, err := security.CreateToken(path, security.Token{Name: name, Role: role, MaxRate: maxRate})
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&path, "token-file", "", "`file` of token hashes, created if absent")
	flags.StringVar(&name, "name", "", "`name` that identifies the token in the file and in errors")
	flags.StringVar(&roleName, "role", "", "`role` of the token: stock, read, order or admin")
	flags.IntVar(&maxRate, "max-rate", 0, "`count` of order attempts a second that each gateway accepts (default unlimited)")
	return command
}
