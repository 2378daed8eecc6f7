// Package coverage counts how often rare paths run. The simulation reports the
// counts to show that its faults reach those paths, and processes export them
// as metrics.
package coverage

import "sync/atomic"

// Path is one named rare path.
type Path struct {
	name  string
	count atomic.Uint64
}

var paths []*Path

// NewPath registers a path. Call it only in a package-level declaration.
func NewPath(name string) *Path {
	path := &Path{name: name}
	paths = append(paths, path)
	return path
}

// Record counts one execution of the path.
func (p *Path) Record() { p.count.Add(1) }

// GetCounts returns the execution count of every registered path by name.
func GetCounts() map[string]uint64 {
	counts := make(map[string]uint64, len(paths))
	for _, path := range paths {
		counts[path.name] = path.count.Load()
	}
	return counts
}
