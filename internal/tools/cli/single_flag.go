package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A later setting may replace an earlier one, as from an alias or an environment file. That drops no data.
var (
	settingCommands = []string{"server", "gateway", "cluster", "bench"}
	settingFlags    = []string{"address", "token", "tls", "ca-file", "cert-dir", "allow-plaintext-token", "timeout", "json", "concurrency"}
)

// singleValue refuses a second, different value, with which pflag would replace the first.
type singleValue struct {
	pflag.Value
	first *string
}

func (v *singleValue) Set(text string) error {
	if v.first != nil && *v.first != text {
		return fmt.Errorf("the flag takes one value, and already has %q; run the command once for each", *v.first)
	}
	v.first = &text
	return v.Value.Set(text)
}

// refuseRepeatedFlags wraps every flag under command that selects or writes data and is not a list.
func refuseRepeatedFlags(command *cobra.Command) {
	if slices.Contains(settingCommands, command.Name()) {
		return
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList && flag.Value.Type() != "bool" && !slices.Contains(settingFlags, flag.Name) {
			flag.Value = &singleValue{Value: flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		refuseRepeatedFlags(subcommand)
	}
}
