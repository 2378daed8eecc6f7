// Command jorvik is the Jorvik order store: its servers, gateways and command-line client.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/jorvik-market/jorvik/internal/serving/process"
	"github.com/jorvik-market/jorvik/internal/tools/cli"
)

func main() {
	process.AbortOnCrash()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown. The second one terminates the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
