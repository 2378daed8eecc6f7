package durable_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestReplacedFileInNewDirectorySurvivesPowerLoss(t *testing.T) {
	disk := simenv.NewDisk()
	require.NoError(t, durable.CreateDirectory(disk.FS(), "a/b"))
	for _, contents := range []string{"the first contents", "second"} {
		require.NoError(t, durable.ReplaceFile(disk.FS(), "a/b/file", []byte(contents)))
		for seed := range uint64(20) {
			actual, err := durable.ReadFile(disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0))).FS(), "a/b/file")
			require.NoError(t, err)
			require.Equal(t, contents, string(actual))
		}
	}
}
