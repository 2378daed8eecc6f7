package storage

import (
	"flag"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// -load.variant selects the engine and its options, as in "pebble,l0=16" or "fanin=8".
func init() {
	flag.Func("load.variant", "comma-separated engine options", func(list string) error {
		values := map[string]int{}
		for option := range strings.SplitSeq(list, ",") {
			name, value, _ := strings.Cut(option, "=")
			if values[name], _ = strconv.Atoi(value); value == "" {
				values[name] = 1
			}
		}
		if values["pebble"] > 0 {
			newLoadEngine = newPebbleEngine
		}
		if size := values["block"]; size > 0 {
			defaultTuning.blockSize = size
		}
		if size := values["write"]; size > 0 {
			defaultTuning.writeSize = size
		}
		if fanIn := values["fanin"]; fanIn > 0 {
			defaultTuning.mergeFanIn = fanIn
		}
		tunePebble = func(options *pebble.Options) {
			options.Levels[0].BlockSize = values["block"]
			if threshold := values["l0"]; threshold > 0 {
				options.L0CompactionThreshold = threshold
			}
			if values["snappy"] > 0 {
				options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
			}
			if values["blobs"] > 0 {
				options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
					return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 40, MaxBlobReferenceDepth: 32, TargetGarbageRatio: 1}
				}
			}
		}
		return nil
	})
}
