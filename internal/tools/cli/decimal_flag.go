package cli

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var integerFlagType = regexp.MustCompile(`^u?int\d*$`)

// decimalValue makes an integer flag read base 10. pflag reads 0100 as 64.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isValid := new(big.Int).SetString(text, 10)
	if !isValid {
		return errors.New("expected a decimal integer; money is in minor units (1999 for 19.99)")
	}
	if v.Value.Set(number.String()) != nil {
		return errors.New("the number is out of range")
	}
	return nil
}

// useDecimalFlags wraps every integer flag under command.
func useDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerFlagType.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		useDecimalFlags(subcommand)
	}
}
