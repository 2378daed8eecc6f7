// Package query runs the calls that read one snapshot: reads of keys, paged listings, cached and watched items.
// It also selects and checks cursors.
package query
