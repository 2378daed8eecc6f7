package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/serving/process"
	"github.com/jorvik-market/jorvik/internal/tools/bench"
)

// tuneBenchMemory makes the load generator's collections rare, since each one counts as latency.
var tuneBenchMemory = sync.OnceFunc(func() {
	process.TuneGarbageCollector(min(2*process.GiB, process.GetMachineMemory()/8))
})

type benchOptions struct {
	config        bench.Config
	workloadName  string
	overrides     []string
	storms        []string
	interfaceName string
	rate          float64
	duration      time.Duration
	accountCount  int64
	startAt       string
	loadOnly      bool
	skipLoad      bool
	client        *clientFlags
	output        *reportOptions
}

func newBenchCommand() *cobra.Command {
	o := &benchOptions{}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Send open-loop load and check every answer",
		Long: `Load a catalog under a fresh prefix, send orders at a fixed rate whether or not they are answered,
and check every answer. Latency counts from the scheduled time; refusals and unknowns are misses.
The exit status is 1 for a wrong answer, and does not depend on latency.
The rows that it creates are permanent, so do not run it on a production cluster.`,
		Args: cobra.NoArgs,
		Example: `  jorvik bench --workload zipf --rate 20000 --duration 30s
  jorvik bench --workload bench/workloads/carts.yaml --json > report.json
  jorvik bench --rate 2000 --storm 'rate: 20000, distinct_orders: 1'
  jorvik bench merge report.json --window 0-10 --window 10-30`,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	o.client, o.output = addClientFlags(cmd), addReportFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.workloadName, "workload", "zipf", "zipf, hot, sellout, soldout or a YAML file, `NAME|FILE`")
	flags.StringArrayVar(&o.overrides, "set", nil, "`FIELDS` that override the workload's, such as 'items: 100, min_lines: 20'; repeatable")
	flags.StringArrayVar(&o.storms, "storm", nil, "`FIELDS` of a second workload on other rows, reported separately; repeatable")
	flags.Float64Var(&o.rate, "rate", 0, "`ORDERS` per second in the fastest phase, over all workers (default: the workload's, or 5000)")
	flags.DurationVar(&o.duration, "duration", 0, "duration of all phases (default: the workload's, or 30s)")
	flags.Int64Var(&o.accountCount, "accounts", 0, "`COUNT` of accounts (default: the workload's, or 1000000)")
	flags.StringVar(&o.interfaceName, "interface", "stream", "how orders are sent, `stream|unary|stub|http|batch|client`")
	flags.StringSliceVar(&o.config.HTTPAddresses, "http-address", nil, "HTTP addresses of gateways for --interface http or batch, `HOST:PORT[,...]`")
	flags.IntVar(&o.config.SenderCount, "streams", 0, "`COUNT` of streams or connections (default: derived from the rate)")
	flags.StringVar(&o.config.Prefix, "prefix", "", "`PREFIX` of identifiers (default: random)")
	flags.Uint64Var(&o.config.Seed, "seed", 0, "`SEED` of the contents of orders")
	flags.Int64Var(&o.config.FirstOrder, "first-order", 0, "`INDEX` of the first order and coupon, to continue after an earlier run under --prefix")
	flags.BoolVar(&o.loadOnly, "load-only", false, "create the accounts and coupons, and send no orders")
	flags.Int64Var(&o.config.HistoryOrderCount, "history-orders", 0,
		"with --load-only on an empty cluster, also restore `COUNT` earlier orders of the accounts, over all workers")
	flags.BoolVar(&o.skipLoad, "skip-load", false, "use the accounts and coupons that exist under --prefix")
	flags.BoolVar(&o.config.SkipAccounts, "skip-accounts", false, "use the accounts that exist under --prefix, and create coupons")
	flags.Int64Var(&o.config.WorkerIndex, "worker-index", 0, "zero-based `INDEX` of this worker")
	flags.Int64Var(&o.config.WorkerCount, "worker-count", 1, "`COUNT` of workers that share the workload")
	flags.StringVar(&o.startAt, "start-at", "", "`TIME` of the first order, in RFC 3339 or Unix seconds")
	cmd.MarkFlagsMutuallyExclusive("load-only", "skip-load")
	cmd.AddCommand(newBenchMergeCommand())
	return cmd
}

func (o *benchOptions) run(cmd *cobra.Command) error {
	config, err := o.buildConfig(cmd)
	if err != nil {
		return newUsageError("%w", err)
	}
	store, err := o.client.connect(cmd)
	if err != nil {
		return err
	}
	store.Close()
	tuneBenchMemory()
	if o.loadOnly {
		config.Logf("loading under prefix %s", config.Prefix)
		return bench.Load(cmd.Context(), config)
	}
	report, err := bench.Run(cmd.Context(), config, nil)
	if err != nil {
		return err
	}
	return o.output.writeReport(cmd, report, o.client.outputJSON)
}

func (o *benchOptions) buildConfig(cmd *cobra.Command) (config bench.Config, err error) {
	config = o.config
	if config.Prefix == "" && (o.skipLoad || config.SkipAccounts || config.WorkerCount > 1) {
		return config, errors.New("--skip-load, --skip-accounts and --worker-count need --prefix")
	}
	if config.HistoryOrderCount != 0 && (!o.loadOnly || config.SkipAccounts) {
		return config, errors.New("--history-orders needs --load-only, and cannot be combined with --skip-accounts")
	}
	if config.WorkerCount > 1 && o.startAt == "" && !o.loadOnly {
		return config, errors.New("--worker-count needs --start-at")
	}
	if config.Connection, err = o.client.getConfig(); err != nil {
		return config, err
	}
	if config.Spec, err = bench.LoadSpec(o.workloadName); err != nil {
		return config, err
	}
	if config.Spec, err = config.Spec.Adjust(o.rate, o.duration, o.overrides...); err != nil {
		return config, fmt.Errorf("--set %q: %w", strings.Join(o.overrides, ", "), err)
	}
	if config.StartAt, err = parseStartTime(o.startAt); err != nil {
		return config, err
	}
	config.Spec.Accounts = cmp.Or(o.accountCount, config.Spec.Accounts)
	for _, fields := range o.storms {
		storm, err := bench.ParseStorm(fields, config.Spec)
		if err != nil {
			return config, err
		}
		config.Storms = append(config.Storms, storm)
	}
	config.Interface = bench.Interface(o.interfaceName)
	config.Prefix = cmp.Or(config.Prefix, bench.NewPrefix())
	config.SkipAccounts, config.SkipCoupons = config.SkipAccounts || o.skipLoad, o.skipLoad
	config.Logf = newProgressLogger(cmd)
	return config, config.Validate()
}

// newProgressLogger returns a function that writes one line to stderr.
func newProgressLogger(cmd *cobra.Command) func(format string, args ...any) {
	return func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start-at is %q, expected RFC 3339 or Unix seconds", text)
	}
	return start, nil
}
