package meta

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// storedVersion is the version of the latest binary that has led the metadata group. Zero means version 1.
type storedVersion struct {
	Cluster keyspace.ClusterVersion `json:"cluster,omitzero"`
}

var latestVersion = storedVersion{Cluster: keyspace.LatestClusterVersion}

// GetClusterVersion returns keyspace.LatestClusterVersion, since the transport refuses every other.
func (c *Client) GetClusterVersion() keyspace.ClusterVersion { return keyspace.LatestClusterVersion }

// GetGatewayVersion returns keyspace.LatestClusterVersion, since the transport refuses every other.
func (c *Client) GetGatewayVersion() keyspace.ClusterVersion { return keyspace.LatestClusterVersion }
