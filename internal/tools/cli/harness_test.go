package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/jorvik-market/jorvik/internal/tools/cli"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

var (
	suiteDirectory string
	sharedCluster  *localcluster.Cluster

	buildBinary = sync.OnceValues(func() (string, error) { return localcluster.BuildBinary(suiteDirectory) })

	startSharedCluster = sync.OnceValue(func() error {
		binary, err := buildBinary()
		if err == nil {
			sharedCluster, err = localcluster.Start(context.Background(), localcluster.Config{Directory: filepath.Join(suiteDirectory, "cluster"), Binary: binary, GatewayFlags: []string{"--drain-delay=0"}})
		}
		return err
	})
)

func TestMain(m *testing.M) {
	var err error
	if suiteDirectory, err = os.MkdirTemp("", "jorvik-cli-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(suiteDirectory)
	m.Run()
	if sharedCluster != nil {
		sharedCluster.Stop()
	}
}

// shell runs client commands in this process against one cluster.
type shell struct {
	t       *testing.T
	address string
	prefix  string // Replaces "@" in arguments and input, so that tests on one cluster use distinct IDs.
}

type commandResult struct {
	exitStatus     int
	stdout, stderr string
}

var shellCount int

// newShell returns a shell on the cluster that all tests share.
func newShell(t *testing.T) shell {
	require.NoError(t, startSharedCluster())
	shellCount++
	return shell{t: t, address: sharedCluster.GatewayAddresses()[0], prefix: fmt.Sprintf("t%d-", shellCount)}
}

func runCommand(t *testing.T, stdin string, args ...string) commandResult {
	var stdout, stderr bytes.Buffer
	exitStatus := cli.Run(t.Context(), args, strings.NewReader(stdin), &stdout, &stderr)
	return commandResult{exitStatus, stdout.String(), stderr.String()}
}

func (s shell) expand(text string) string { return strings.ReplaceAll(text, "@", s.prefix) }

// runWithInput runs commandLine, followed by literalArgs, and requires expectedStatus.
func (s shell) runWithInput(expectedStatus int, stdin, commandLine string, literalArgs ...string) commandResult {
	s.t.Helper()
	args := append(strings.Fields(s.expand(commandLine)), literalArgs...)
	result := runCommand(s.t, s.expand(stdin), append(args, "--address", s.address)...)
	require.Equal(s.t, expectedStatus, result.exitStatus, "jorvik %s\n%s%s", commandLine, result.stdout, result.stderr)
	return result
}

func (s shell) run(expectedStatus int, commandLine string, literalArgs ...string) commandResult {
	s.t.Helper()
	return s.runWithInput(expectedStatus, "", commandLine, literalArgs...)
}

func (s shell) importCatalog() {
	s.t.Helper()
	s.runWithInput(0, "item_id,stock\n@lamp,1000000\n@rug,1\n", "import items -")
	s.runWithInput(0, "shopper_id,balance\n@alice,1000000\n@bob,10\n", "import accounts -")
	s.runWithInput(0, "coupon_code\n@WELCOME\n", "import coupons -")
}

func decodeJSON[Value any](t *testing.T, result commandResult) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &value), result.stdout)
	return value
}

// getField returns one field of a command's JSON output.
func (s shell) getField(commandLine, name string) string {
	s.t.Helper()
	return getStringField(s.t, s.run(0, commandLine+" --json"), name)
}

func getStringField(t *testing.T, result commandResult, name string) string {
	t.Helper()
	return decodeJSON[*structpb.Struct](t, result).GetFields()[name].GetStringValue()
}
