package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePath = "github.com/jorvik-market/jorvik/"

// layers lists the binary's packages. Each may import only those of later layers.
var layers = [][]string{
	{"cmd/jorvik"},
	{"cli"},
	{"history"},
	{"workload", "audit", "csvimport", "backup", "localcluster"},
	{"gatewaypool"},
	{"client"},
	{"gateway", "server"},
	{"process"},
	{"security", "clusterpin"},
	{"order"},
	{"api/jorvik/v1"}, // No later layer knows what an order is.
	{"node"},
	{"meta"},
	{"meta/placement", "tso"},
	{"txn", "monitor"},
	{"router"},
	{"shard"},
	{"mvcc"},
	{"replica"},
	{"recovery"},
	{"raftlog", "storage", "transport"},
	{"kv", "flow", "health"},
	{"keyspace", "wire", "loop", "durable", "prefetch", "coverage", "metrics", "freeport", "anonymous", "dialing"},
}

func findLayer(importPath string) int {
	name := strings.TrimPrefix(strings.TrimPrefix(importPath, modulePath), "internal/")
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, name) })
}

func TestImportsPointToLowerLayers(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-buildvcs=false", "-pgo=off", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, ".").Output()
	require.NoError(t, err)
	packageCount := 0
	for line := range strings.Lines(string(output)) {
		if !strings.HasPrefix(line, modulePath) {
			continue
		}
		packageCount++
		paths := strings.Fields(line)
		assert.NotEqual(t, -1, findLayer(paths[0]), "%s has no layer", paths[0])
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, modulePath) {
				assert.Greater(t, findLayer(imported), findLayer(paths[0]), "%s imports %s", paths[0], imported)
			}
		}
	}
	require.Len(t, slices.Concat(layers...), packageCount)
}
