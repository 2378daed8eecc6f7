package meta

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// storedVersion is the version of the latest binary that has led the metadata group. Zero means version 1.
type storedVersion struct {
	Cluster keyspace.ClusterVersion `json:"cluster,omitzero"`
}

var latestVersion = storedVersion{Cluster: keyspace.LatestClusterVersion}
