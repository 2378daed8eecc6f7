// Package status converts the metadata group's view of a cluster to a GetStatusResponse and its warnings. It performs no I/O.
package status
