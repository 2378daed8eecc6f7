package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestWarningAdvisesADeclarationOnlyOfANodeThatIsDown(t *testing.T) {
	warnings := listAvailabilityWarnings(&jorvikv1.GetStatusResponse{Nodes: []*jorvikv1.NodeStatus{
		{Address: "a", Live: true, AwaitedAddresses: []string{"b", "c"}}, {Address: "b", Live: true}, {Address: "c"},
	}})
	require.Len(t, warnings, 2)
	require.Contains(t, warnings[0], "waits for b")
	require.NotContains(t, warnings[0], "declare-lost")
	require.Contains(t, warnings[1], "waits for c")
	require.Contains(t, warnings[1], "declare-lost")
}
