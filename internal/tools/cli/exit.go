package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/client"
)

// Process exit statuses.
const (
	exitSuccess = 0
	exitFailure = 1 // A failure, a violation, or an order that did not commit or has been cancelled.
	exitUsage   = 2
	exitUnknown = 3 // A write may or may not have taken effect; repeating the command is safe.
)

// exitError attaches an exit status to an error.
type exitError struct {
	status int
	cause  error
}

func (e *exitError) Error() string { return e.cause.Error() }
func (e *exitError) Unwrap() error { return e.cause }

// newUsageError returns an error that exits with exitUsage.
func newUsageError(format string, args ...any) error {
	return &exitError{status: exitUsage, cause: fmt.Errorf(format, args...)}
}

// assignExitStatuses wraps every RunE under command so that its error carries an exit status.
func assignExitStatuses(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(cmd *cobra.Command, args []string) error {
			if err := run(cmd, args); err != nil {
				return &exitError{status: getExitStatus(err), cause: err}
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		assignExitStatuses(subcommand)
	}
}

func getExitStatus(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.status
	}
	if errors.Is(err, client.ErrUnknown) {
		return exitUnknown
	}
	return exitFailure
}
