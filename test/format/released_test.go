package format

import (
	"testing"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// Commit 838b2c3 wrote both directories.
func TestVersion2Directory(t *testing.T) { checkFixture(t, "testdata/version2", releasedLockCount) }

func TestVersion2DirectoryWithFastLocks(t *testing.T) { checkFastFixture(t, "testdata/version2-fast") }

// Commit 09c3f79 wrote both directories.
func TestVersion3Directory(t *testing.T) { checkFixture(t, "testdata/version3", releasedLockCount) }

func TestVersion3DirectoryWithFastLocks(t *testing.T) { checkFastFixture(t, "testdata/version3-fast") }

// Commit c7968569 wrote both directories.
func TestVersion4Directory(t *testing.T) { checkFixture(t, "testdata/version4", currentLockCount) }

func TestVersion4DirectoryWithFastLocks(t *testing.T) {
	checkFastLocks(t, "testdata/version4-fast", fastLockCount, jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED)
}
