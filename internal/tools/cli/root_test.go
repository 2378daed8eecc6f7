package cli_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInvalidCommandLineExitsWithUsageStatus(t *testing.T) {
	t.Setenv("JORVIK_CLUSTER_ID", "")
	const place = "order place --shopper-id alice --amount 1 "
	for commandLine, expectedError := range map[string]string{
		"":                                             "a subcommand is required",
		"frobnicate":                                   "unknown command",
		"order":                                        "a subcommand is required",
		"order frobnicate":                             "unknown command",
		"status --frobnicate":                          "unknown flag",
		"status --address missing-port":                "--address",
		"status --timeout 0s":                          "--timeout",
		"--json order --json get":                      "order-id",
		"item adjust --delta 0x10":                     "decimal integer",
		"order list --limit -1":                        "out of range",
		"node check-stop":                              "either one NODE_ADDRESS or --zone",
		"node check-stop 127.0.0.1:1 --zone a":         "either one NODE_ADDRESS or --zone",
		"node check-stop --zone=":                      "empty",
		"node check-stop missing-port":                 "NODE_ADDRESS",
		"node declare-lost":                            "--accept-loss",
		"node declare-lost missing-port":               "NODE_ADDRESS",
		"node declare-lost --accept-loss --timeout 0s": "--timeout",
		"node check-stop 127.0.0.1:1":                  "--cluster-id or JORVIK_CLUSTER_ID is required",
		"gateway --join 127.0.0.1:1":                   "`jorvik status` shows it",
		"init --cluster-id ea6cd0025f4cd02":            "not a cluster ID",
		"init --cluster-id 0000000000000000":           "not a cluster ID",
		"import items":                                 "accepts 1 arg",
		"order list --state lost":                      "expected held, captured, cancelled or expired",
		"item adjust --item-id a --delta 1":            "request-id",
		place + "--item lamp":                          "order-id",
		place + "--order-id a --item lamp=0":           "an integer of at least 1",
		place + "--order-id a --item lamp --per-shopper-limit rug=1": "no --item",

		place + "--order-id a --item lamp --per-shopper-limit lamp=1 --per-shopper-limit lamp=9": "repeats the item",
	} {
		result := runCommand(t, "", append([]string{}, strings.Fields(commandLine)...)...)
		assert.Equal(t, 2, result.exitStatus, commandLine)
		assert.Contains(t, result.stderr, expectedError, commandLine)
		assert.Empty(t, result.stdout, commandLine)
	}
}

func TestEveryHelpTextEndsWithExamples(t *testing.T) {
	t.Setenv("JORVIK_TOKEN", "secret-token")
	commandSection := regexp.MustCompile(`(?s)\nCommands:\n(.*?)\n\n`)
	commandCount := 0
	var checkHelp func(path []string)
	checkHelp = func(path []string) {
		commandCount++
		result := runCommand(t, "", append(path, "--help")...)
		require.Zero(t, result.exitStatus)
		assert.Regexp(t, `\nExamples:\n(  .*\n|\n)+$`, result.stdout, path)
		assert.NotContains(t, result.stdout, "secret-token")
		if section := commandSection.FindStringSubmatch(result.stdout); section != nil {
			for line := range strings.Lines(section[1]) {
				if name := strings.Fields(line)[0]; name != "completion" {
					checkHelp(append(path, name))
				}
			}
		}
	}
	checkHelp(nil)
	assert.Greater(t, commandCount, 30)
	assert.Contains(t, runCommand(t, "", "--version").stdout, "jorvik version ")
}
