// Package restore copies a snapshot out as opaque rows, and such rows into an empty cluster. It keeps
// the cluster closed until every row has arrived, and suspends the expiry of restored holds.
package restore
