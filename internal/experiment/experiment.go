// Package experiment selects the rejected designs that journal/hot-keys.md and
// journal/leader-evaluation.md measure. None of them is for production: all are
// slower, and buckets support only CreateItems, PlaceOrder and ReadSnapshot.
package experiment

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// BucketCount is the number of counters per item under UsesBuckets.
const BucketCount = 64

var options = parseOptions(os.Getenv("JORVIK_EXPERIMENT"))

// The switches, set by the comma-separated options of JORVIK_EXPERIMENT.
var (
	// UsesBackoff delays each retry by a random, exponentially growing time.
	UsesBackoff = hasOption("backoff")
	// IsOptimistic aborts a stock prewrite that meets a lock or a commit above its start_ts.
	IsOptimistic = hasOption("optimistic") || UsesBackoff
	// UsesFallback tries every bucket before it rejects an order as sold out.
	UsesFallback = hasOption("fallback")
	// UsesBuckets splits each item's stock into BucketCount counters.
	UsesBuckets = hasOption("buckets") || UsesFallback
	// UsesQueue gives each stock counter one exclusive lock with a wait queue.
	UsesQueue = hasOption("queue") || UsesBuckets
	// LimitsActiveOrders admits 1024 orders per gateway under exclusive locks, unless "no-limit" is set.
	LimitsActiveOrders = (IsOptimistic || UsesQueue) && !hasOption("no-limit")
	// UsesFixedTTL replaces the adaptive lock timeout with 3 s.
	UsesFixedTTL = hasOption("ttl")
	// UsesFollowerLookups makes followers look up each lock's history, as the leader does.
	UsesFollowerLookups = hasOption("follower-lookups")
)

func hasOption(name string) bool { return slices.Contains(options, name) }

func parseOptions(text string) []string {
	known := []string{"", "escrow", "optimistic", "backoff", "queue", "buckets", "fallback", "no-limit", "ttl", "follower-lookups"}
	parsed := strings.Split(text, ",")
	for _, option := range parsed {
		if !slices.Contains(known, option) {
			panic(fmt.Sprintf("JORVIK_EXPERIMENT has option %q, expected one of %q", option, known[1:]))
		}
	}
	return parsed
}

// IsStockKey reports whether key starts with order.TableStock.
func IsStockKey(key []byte) bool { return key[0] == 2 }

// IsActive reports whether any option is set. The load generator then waits only
// 2 s for late answers and resolves the rest in parallel, so a collapsed run ends soon.
func IsActive() bool { return options[0] != "" }
