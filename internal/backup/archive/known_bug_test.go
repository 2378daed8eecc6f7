package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each test passes only while its bug exists. docs/known-issues.md lists them.

// Release c7968569 drew an ID for each attempt of `backup start`, so the late header of a failed one has another ID.
func TestKnownBugArchiveWithAReplacedHeaderIsRefused(t *testing.T) {
	a := newArchive(t, "second attempt").writeWindows(0, 10, 10, 13)
	a.requireManifests(time.Time{}, listSeconds(0, 10, 13))
	require.NoError(t, a.Put(t.Context(), headerName, newArchive(t, "first attempt").read(headerName)))
	_, err := a.verify(time.Time{})
	require.ErrorIs(t, err, ErrDamaged)
}

// Release c7968569 did not set AwaitsBase, so its restarted chain looks like one with a deleted manifest.
func TestKnownBugUnmarkedChainWithoutABaseBlocksTheLatestTime(t *testing.T) {
	a := newArchive(t, "a").writeWindows(0, 10, 10, 13, 20, 23)
	_, err := a.verify(time.Time{})
	require.ErrorIs(t, err, ErrNotRecoverable)
	require.ErrorContains(t, err, "the nearest earlier time that is recoverable is "+FormatTime(getTimestamp(13)))
	a.requireManifests(getTime(13), listSeconds(0, 10, 13))
}
