package router

import "github.com/jorvik-market/jorvik/internal/base/metrics"

var (
	flushWait = metrics.NewStageHistogram(metrics.Gateway, "jorvik_gateway_flush_wait_seconds",
		"Time for which a sample of the prewrites gathered before they were sent.")
	prewriteDuration = metrics.NewStageHistogram(metrics.Gateway, "jorvik_gateway_prewrite_duration_seconds",
		"Time from the send of a sample of the prewrites to their replies.")
)
