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

// layers lists the binary's package groups. A package may import its own group and those of later layers.
var layers = [][]string{
	{"cmd"},
	{"tools"},
	{"client"},
	{"serving"},
	{"backup"},
	{"orders"},
	{"api"}, // No later layer knows what an order is.
	{"kv", "cluster"},
	{"replication"},
	{"disk", "network"},
	{"base"},
}

func getGroup(importPath string) string {
	group, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(importPath, modulePath), "internal/"), "/")
	return group
}

func findLayer(importPath string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, getGroup(importPath)) })
}

func TestImportsPointToLowerLayers(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-buildvcs=false", "-pgo=off", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, ".").Output()
	require.NoError(t, err)
	groups := map[string]bool{}
	for line := range strings.Lines(string(output)) {
		if !strings.HasPrefix(line, modulePath) {
			continue
		}
		paths := strings.Fields(line)
		groups[getGroup(paths[0])] = true
		assert.NotEqual(t, -1, findLayer(paths[0]), "%s has no layer", paths[0])
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, modulePath) && getGroup(imported) != getGroup(paths[0]) {
				assert.Greater(t, findLayer(imported), findLayer(paths[0]), "%s imports %s", paths[0], imported)
			}
		}
	}
	require.Len(t, slices.Concat(layers...), len(groups))
}
