// Command jorvik is the Jorvik order store: its servers, gateways and command-line client.
package main

import (
	"os"

	"github.com/jorvik-market/jorvik/internal/serving/process"
	"github.com/jorvik-market/jorvik/internal/tools/cli"
)

func main() {
	process.RunAsInit()
	process.AbortOnCrash()
	os.Exit(cli.Run(process.NotifyShutdown(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
