// Package format checks that this build reads the data directories of every
// released storage format, which docs/format.md describes.
//
// testdata/version1 is the directory of a server that was killed with live locks
// and fences, both in its checkpoints and in its log. Never rewrite it: for a new
// format, add the two directories that this writes. The second has fast locks.
//
//	go test ./test/format -run TestNewDirectory -write testdata/version2
package format
