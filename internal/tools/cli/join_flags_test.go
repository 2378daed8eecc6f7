package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestJoinAddressesAreTrimmed(t *testing.T) {
	seeds, err := parseJoinAddresses([]string{"db1:7402 ", " db2:7402"})
	require.NoError(t, err)
	require.Equal(t, []keyspace.Address{"db1:7402", "db2:7402"}, seeds)
}
