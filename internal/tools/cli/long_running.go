package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

// startProcess prepares a server or a gateway. The command's error follows its log through the
// same queue, which Run closes, so a blocked output cannot keep a failed process from exiting.
func startProcess(cmd *cobra.Command, options process.Options, credentials security.Credentials, authenticator *security.Authenticator) *slog.Logger {
	output := process.NewLogOutput(process.UnblockCrashOutput(cmd.ErrOrStderr()))
	cmd.Root().SetErr(output)
	logger := options.Start(cmd.Name(), output)
	go authenticator.PollFile(cmd.Context())
	process.ReloadOnHangup(cmd.Context(), func() {
		authenticator.ReloadTokens()
		if err := credentials.Reload(); err != nil {
			logger.Error("SIGHUP: the previous certificates stay in use", "error", err)
			return
		}
		logger.Info("SIGHUP: reloaded the certificates and tokens")
	})
	return logger
}
