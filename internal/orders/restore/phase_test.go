package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

func TestOpenMarkersOfBothFormatVersionsAreRead(t *testing.T) {
	restored := ClusterState{Phase: PhaseOpen, MinSnapshotTS: 20, BackupTS: 10}
	require.Equal(t, restored, decodeOpenState(wire.AppendUint64(wire.AppendUint64(nil, uint64(20)), uint64(10))))
	restored.Band = 3
	require.Equal(t, restored, decodeOpenState(encodeOpenState(restored)))
	require.Equal(t, ClusterState{Phase: PhaseOpen, MinSnapshotTS: 20, IsIncomplete: true}, decodeOpenState(wire.AppendUint64(nil, uint64(20))))
}
