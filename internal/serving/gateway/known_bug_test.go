package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

// Each test passes only while its bug exists. README.md lists them under "Known issues".

func TestKnownBugUntaggedCursorOfAnotherClusterIsAccepted(t *testing.T) {
	other := startFixture(t)
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	f.createCatalog(1, 1)
	other.createCatalog(1, 100)
	cursor := other.placeOrder(newOrder("o")).CommitTs
	require.NotZero(t, cursor)
	waitUntil(t, func() bool { return f.getFreshTS() > cursor })
	f.requireCursorCode(codes.OK, cursor)
}
