package format

import "testing"

// Commit 838b2c3 wrote both directories.
func TestVersion2Directory(t *testing.T) { checkFixture(t, "testdata/version2") }

func TestVersion2DirectoryWithFastLocks(t *testing.T) { checkFastFixture(t, "testdata/version2-fast") }
