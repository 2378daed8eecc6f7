// Package format checks that this build reads the data directories and the backups of every release.
// docs/format.md describes the fixtures in testdata, and how to add those of a new format. Never rewrite one.
package format
