package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"
)

func addTimeFlag(cmd *cobra.Command, target **timestamppb.Timestamp, name, usage string) {
	cmd.Flags().Func(name, usage, func(text string) error {
		parsed, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return fmt.Errorf("expected a time with its zone, such as 2030-11-11T00:00:00+01:00: %w", err)
		}
		*target = timestamppb.New(parsed)
		return nil
	})
}
