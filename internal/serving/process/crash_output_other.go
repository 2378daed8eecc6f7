//go:build !linux

package process

import "io"

// UnblockCrashOutput returns output. Only Linux can reopen a pipe with other flags.
func UnblockCrashOutput(output io.Writer) io.Writer { return output }
