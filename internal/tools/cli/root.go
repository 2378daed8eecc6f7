// Package cli implements the commands of the jorvik binary, one file per command.
//
// A command writes results to cmd.OutOrStdout and progress to cmd.ErrOrStderr, stops when
// cmd.Context is cancelled, and selects its exit status through the error that RunE returns.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime/debug"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

var grpcErrorPrefix = regexp.MustCompile(`rpc error: code = (\w+) desc = `)

// Run executes the command line in args and returns the process exit status.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if output, isQueued := root.ErrOrStderr().(*process.LogOutput); isQueued {
		stderr = output
		defer output.Close()
	}
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintln(stderr, "jorvik:", grpcErrorPrefix.ReplaceAllString(err.Error(), "$1: "))
	if status.Code(err) == codes.Unauthenticated {
		fmt.Fprintln(stderr, "Set JORVIK_TOKEN, or pass --token.")
	}
	if errors.Is(err, client.ErrPlaintextToken) {
		fmt.Fprintln(stderr, "Pass --ca-file or --tls, or on an isolated network --allow-plaintext-token.")
	}
	// An error without an exit status comes from cobra's validation of flags and arguments.
	if exit, ok := errors.AsType[*exitError](err); ok && exit.status != exitUsage {
		return exit.status
	}
	fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	return exitUsage
}

func newRootCommand() *cobra.Command {
	root := newGroupCommand("jorvik", "A sharded, replicated order store for flash sales")
	root.Example = `  jorvik demo
  jorvik cluster up --dir ./data
  jorvik import items items.csv
  jorvik order place --order-id order-1 --shopper-id alice --item lamp --amount 1999
  jorvik status`
	root.Version = getVersion()
	root.SilenceErrors = true
	root.SilenceUsage = true
	root.SetUsageTemplate(usageTemplate)
	root.AddCommand(
		newStatusCommand(),
		newClusterCommand(),
		newServerCommand(),
		newInitCommand(),
		newNodeCommand(),
		newGatewayCommand(),
		newCertCommand(),
		newTokenCommand(),
		newOrderCommand(),
		newSaleCommand(),
		newItemCommand(),
		newAccountCommand(),
		newCouponCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newExpiryCommand(),
		newAuditCommand(),
		newBenchCommand(),
		newDemoCommand(),
		newVerifyCommand(),
	)
	assignExitStatuses(root)
	useDecimalFlags(root)
	refuseRepeatedFlags(root)
	return root
}

// newGroupCommand returns a command that only dispatches to subcommands. A missing or unknown
// subcommand is a usage error.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			fmt.Fprintln(cmd.ErrOrStderr(), cmd.UsageString())
			return newUsageError("a subcommand is required")
		},
	}
	// Without these, cobra takes the subcommand in "jorvik --json status" for the flag's value.
	for _, name := range []string{"json", "tls", "allow-plaintext-token"} {
		group.Flags().Bool(name, false, "")
		group.Flags().Lookup(name).Hidden = true
	}
	group.AddCommand(subcommands...)
	return group
}

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version + " " + info.GoVersion
	}
	return "unknown"
}

// usageTemplate differs from cobra's default in that the help text ends with the examples.
const usageTemplate = `Usage:
  {{if .HasAvailableSubCommands}}{{.CommandPath}} COMMAND{{else}}{{.UseLine}}{{end}}
{{- if .HasAvailableSubCommands}}

Commands:{{range .Commands}}{{if .IsAvailableCommand}}
  {{rpad .Name .NamePadding}} {{.Short}}{{end}}{{end}}{{end}}
{{- if .HasAvailableFlags}}

Flags:
{{.Flags.FlagUsages | trimTrailingWhitespaces}}{{end}}
{{- if .HasExample}}

Examples:
{{.Example}}
{{- else if .HasAvailableSubCommands}}

Examples:{{range .Commands}}{{if .HasExample}}
{{.Example}}{{end}}{{end}}{{end}}
`
