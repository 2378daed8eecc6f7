package meta

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A follower gets its state from a snapshot and then applies commands, both as bytes.
func FuzzDecodeStateAndCommand(f *testing.F) {
	f.Add(encode(state{}), encode(command{Initialize: newInitialization(3)}))
	f.Add(encode(*newState(3)), encode(command{Register: &NodeRecord{Address: "node-1", ID: 9}, SafePoint: 5}))
	f.Add(encode(*newState(4)), encode(command{Decommission: &decommissionRequest{Address: "absent"}}))
	f.Add([]byte(`{"Shards":[null],"Nodes":[{}]}`), []byte(`{"Shards":[{}]}`))
	f.Add([]byte(`{}`), []byte(`{"Initialize":{"Shards":[{}]}}`))
	f.Fuzz(func(t *testing.T, encodedState, encodedCommand []byte) {
		decodedState, stateErr := decode[state](encodedState)
		decodedCommand, commandErr := decode[command](encodedCommand)
		if stateErr != nil || commandErr != nil {
			return
		}
		decodedState.apply(decodedCommand)
		reopened, err := decode[state](encode(decodedState))
		require.NoError(t, err)
		require.Equal(t, encode(decodedState), encode(reopened))
	})
}
