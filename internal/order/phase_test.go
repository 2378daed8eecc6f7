package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/wire"
)

func TestOpenMarkersOfBothFormatVersionsAreRead(t *testing.T) {
	restored := ClusterState{Phase: PhaseOpen, MinSnapshotTS: 20, BackupTS: 10}
	require.Equal(t, restored, decodeOpenState(encodeOpenState(restored)))
	require.Equal(t, ClusterState{Phase: PhaseOpen, MinSnapshotTS: 20, IsIncomplete: true}, decodeOpenState(wire.AppendUint64(nil, uint64(20))))
}
