//go:build !linux

package process

import "io"

// disableCoreDumps does nothing. Other systems dump no core unless an operator has raised RLIMIT_CORE.
func disableCoreDumps() {}

// UnblockCrashOutput returns output. Only Linux can reopen a pipe with other flags.
func UnblockCrashOutput(output io.Writer) io.Writer { return output }

// RunAsInit returns at once. Only Linux has PID namespaces.
func RunAsInit() {}
