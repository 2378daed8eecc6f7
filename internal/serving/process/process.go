// Package process holds what every long-running process shares: logging, the
// memory budget, and the HTTP endpoints for health, metrics and profiles.
package process

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/spf13/pflag"
)

// Options are the flags that servers and gateways share.
type Options struct {
	LogLevel slog.Level
	// Memory is the budget of the whole process, from which it sizes its caches.
	Memory ByteSize
	// CoreCount limits the threads that run Go code. Zero means all available cores.
	CoreCount uint16
}

// AddFlags registers --log-level, --memory and --cores. The default of --memory is memoryPercent of the machine's.
func (o *Options) AddFlags(flags *pflag.FlagSet, memoryPercent int) {
	flags.TextVar(&o.LogLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	o.Memory = (GetMachineMemory() * ByteSize(memoryPercent) / 100).RoundDown()
	flags.Var(&o.Memory, "memory", fmt.Sprintf("memory budget, such as 512MiB or 8GiB; the default is %d%% of the machine's", memoryPercent))
	flags.Uint16Var(&o.CoreCount, "cores", 0, "`count` of cores to use at most, for a shared machine (default all)")
}

// heapProfileInterval is the mean number of allocated bytes between two samples of the heap profile.
// At the runtime's default of 512 KiB, their stack traces take 1% of a busy process's CPU.
const heapProfileInterval = 8 << 20

// formatError logs an error's message. The handler's own format, %+v, adds a stack trace to the errors of the file system library.
func formatError(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() == slog.KindAny {
		if err, isError := attribute.Value.Any().(error); isError {
			return slog.String(attribute.Key, fmt.Sprint(err))
		}
	}
	return attribute
}

// Start configures the process-wide logger and garbage collector, and logs the version.
func (o Options) Start(role string, logOutput io.Writer) *slog.Logger {
	// The runtime otherwise ends a process at its first write to a standard error without a reader.
	signal.Ignore(syscall.SIGPIPE)
	logger := slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: o.LogLevel, ReplaceAttr: formatError}))
	slog.SetDefault(logger)
	runtime.GOMAXPROCS(int(o.CoreCount))
	runtime.MemProfileRate = heapProfileInterval
	if o.Memory > 0 {
		TuneGarbageCollector(o.Memory)
	}
	version := GetVersion()
	buildInfo.WithLabelValues(role, version).Set(1)
	memoryBudget.Set(float64(o.Memory))
	logger.Info("starting", "role", role, "version", version, "pid", os.Getpid(), "memory", o.Memory.String(), "cores", runtime.GOMAXPROCS(0))
	return logger
}

// GetVersion returns the module version that the Go toolchain recorded in the binary.
func GetVersion() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
