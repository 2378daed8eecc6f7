package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/network/dialing"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

const (
	defaultGatewayAddress = "127.0.0.1:7400"
	// connectTimeout makes a mistyped address fail quickly. An explicit --timeout replaces it.
	connectTimeout         = 3 * time.Second
	defaultScanConcurrency = 32
)

// clientFlags are the flags of every command that calls gateways.
type clientFlags struct {
	addresses   string
	token       string
	useTLS      bool
	caFile      string
	timeout     time.Duration
	outputJSON  bool
	concurrency int
	// allowPlaintextToken is a boolean, or empty if the flag is absent.
	allowPlaintextToken string
}

// addClientFlags registers the client flags on cmd.
func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{concurrency: 1}
	flags := cmd.Flags()
	// Environment variables are read later, so that the help text never prints a token.
	flags.StringVar(&f.addresses, "address", "", "gRPC addresses of gateways, `HOST:PORT[,...]` (default $JORVIK_ADDRESS or "+defaultGatewayAddress+")")
	flags.StringVar(&f.token, "token", "", "bearer `TOKEN` (default $JORVIK_TOKEN)")
	flags.BoolVar(&f.useTLS, "tls", false, "use TLS and trust the system's certificate authorities")
	flags.StringVar(&f.caFile, "ca-file", "", "use TLS and trust the certificate authority in `FILE` (default $JORVIK_CA_FILE)")
	flags.StringVar(&f.allowPlaintextToken, "allow-plaintext-token", "", "`BOOLEAN`: send the token to other machines without TLS (default $JORVIK_ALLOW_PLAINTEXT_TOKEN)")
	flags.Lookup("allow-plaintext-token").NoOptDefVal = "true"
	flags.DurationVar(&f.timeout, "timeout", 30*time.Second, "timeout of each request, including its retries")
	flags.BoolVar(&f.outputJSON, "json", false, "print the result as JSON")
	return f
}

// getConfig returns the client configuration that the flags and the environment select.
func (f *clientFlags) getConfig() (client.Config, error) {
	if f.timeout <= 0 {
		return client.Config{}, newUsageError("--timeout is %v, and must be positive", f.timeout)
	}
	if f.concurrency < 1 || f.concurrency > jorvikv1.MaxPartitionCount {
		return client.Config{}, newUsageError("--concurrency is %d, expected 1 to %d", f.concurrency, jorvikv1.MaxPartitionCount)
	}
	config := client.Config{ListConcurrency: f.concurrency, Token: cmp.Or(f.token, os.Getenv("JORVIK_TOKEN")), Timeout: f.timeout}
	for address := range strings.SplitSeq(cmp.Or(f.addresses, os.Getenv("JORVIK_ADDRESS"), defaultGatewayAddress), ",") {
		config.Addresses = append(config.Addresses, strings.TrimSpace(address))
	}
	allowPlaintextToken := cmp.Or(f.allowPlaintextToken, os.Getenv("JORVIK_ALLOW_PLAINTEXT_TOKEN"), "false")
	var err error
	if config.AllowPlaintextToken, err = strconv.ParseBool(allowPlaintextToken); err != nil {
		return client.Config{}, newUsageError("--allow-plaintext-token or JORVIK_ALLOW_PLAINTEXT_TOKEN is %q, expected true or false", allowPlaintextToken)
	}
	if caFile := cmp.Or(f.caFile, os.Getenv("JORVIK_CA_FILE")); caFile != "" {
		if config.TLS, err = security.LoadClientTLS(caFile); err != nil {
			return client.Config{}, err
		}
	} else if f.useTLS {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	if err := config.CheckTokenTransport(); err != nil {
		return client.Config{}, newUsageError("%w", err)
	}
	return config, nil
}

// connect returns a client once a gateway has responded. The caller closes it.
func (f *clientFlags) connect(cmd *cobra.Command) (*client.Client, error) {
	config, err := f.getConfig()
	if err != nil {
		return nil, err
	}
	store, err := client.New(config)
	if err != nil {
		return nil, newUsageError("--address: %w", err)
	}
	timeout := connectTimeout
	if cmd.Flags().Changed("timeout") {
		timeout = f.timeout
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	if err := store.Ping(ctx); err != nil {
		store.Close()
		transport := "over TLS"
		if config.TLS == nil {
			transport = "without TLS (--ca-file enables it)"
		}
		advice := "--address takes a gateway's gRPC port"
		for _, address := range config.Addresses {
			if proxy := dialing.FindProxy(address); proxy != nil {
				advice = fmt.Sprintf("HTTPS_PROXY sends %s to the proxy %s; check that proxy, or add the gateway to NO_PROXY", address, proxy.Host)
			}
		}
		return nil, fmt.Errorf("no gateway is reachable at %s %s, and nothing was sent; %s\n%w", strings.Join(config.Addresses, ","), transport, advice, err)
	}
	return store, nil
}

// newClientCommand completes cmd with the client flags and a RunE that connects and then calls run.
func newClientCommand(cmd *cobra.Command, run func(*cobra.Command, *client.Client, *clientFlags) error) *cobra.Command {
	return setClientRun(cmd, addClientFlags(cmd), run)
}

// newScanCommand is newClientCommand with --concurrency.
func newScanCommand(cmd *cobra.Command, run func(*cobra.Command, *client.Client, *clientFlags) error) *cobra.Command {
	flags := addClientFlags(cmd)
	cmd.Flags().IntVar(&flags.concurrency, "concurrency", defaultScanConcurrency, "`COUNT` of partitions to read at once; lower it to spare a sale in progress")
	return setClientRun(cmd, flags, run)
}

func setClientRun(cmd *cobra.Command, flags *clientFlags, run func(*cobra.Command, *client.Client, *clientFlags) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		store, err := flags.connect(cmd)
		if err != nil {
			return err
		}
		defer store.Close()
		return run(cmd, store, flags)
	}
	return cmd
}

// writeResult writes value as JSON if --json is set, and otherwise text.
func (f *clientFlags) writeResult(cmd *cobra.Command, value any, text string) error {
	if f.outputJSON {
		return writeJSON(cmd.OutOrStdout(), value)
	}
	table := newTableWriter(cmd.OutOrStdout())
	fmt.Fprintln(table, text)
	return table.Flush()
}

// writeEffect is writeResult after a write. If the output fails, the caller has not learned of the
// effect, so the command must not exit as a failure.
func (f *clientFlags) writeEffect(cmd *cobra.Command, value any, text string) error {
	signal.Ignore(syscall.SIGPIPE) // The runtime otherwise ends the process at a write to a closed pipe.
	if err := f.writeResult(cmd, value, text); err != nil {
		return &exitError{status: exitUnknown, cause: fmt.Errorf("the command has run, but its result could not be printed; repeating it is safe: %w", err)}
	}
	return nil
}

// requireFlags makes a command line without one of the named flags a usage error.
func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
		cmd.Flags().Lookup(name).Usage += " (required)"
	}
}
