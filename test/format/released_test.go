package format

import "testing"

// Commit 838b2c3 wrote both directories.
func TestVersion2Directory(t *testing.T) { checkFixture(t, "testdata/version2", releasedLockCount) }

func TestVersion2DirectoryWithFastLocks(t *testing.T) { checkFastFixture(t, "testdata/version2-fast") }

// Commit 09c3f79 wrote both directories.
func TestVersion3Directory(t *testing.T) { checkFixture(t, "testdata/version3", releasedLockCount) }

func TestVersion3DirectoryWithFastLocks(t *testing.T) { checkFastFixture(t, "testdata/version3-fast") }
