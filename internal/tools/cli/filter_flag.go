package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

// addFilterFlag registers an optional filter. It refuses an empty value, such as an unset shell
// variable, which the API would take for no filter.
func addFilterFlag(cmd *cobra.Command, filter *string, name, usage string) {
	cmd.Flags().Func(name, usage, func(value string) error {
		if value == "" {
			return errors.New("the filter is empty; give it a value or omit the flag")
		}
		*filter = value
		return nil
	})
}
