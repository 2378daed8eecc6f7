package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestWarningAdvisesADeclarationOnlyOfANodeThatIsDown(t *testing.T) {
	warnings := listAvailabilityWarnings(&jorvikv1.GetStatusResponse{Nodes: []*jorvikv1.NodeStatus{
		{Address: "a", Live: true, IsRunning: true, AwaitedAddresses: []string{"b", "c"}}, {Address: "b", IsRunning: true}, {Address: "c"},
	}})
	require.Len(t, warnings, 2)
	require.Contains(t, warnings[0].text, "waits for b")
	require.NotContains(t, warnings[0].text, "declare-lost")
	require.Contains(t, warnings[1].text, "waits for c")
	require.Contains(t, warnings[1].text, "declare-lost")
}
