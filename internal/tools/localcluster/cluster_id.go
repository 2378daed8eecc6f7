package localcluster

import (
	"os"
	"slices"

	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/serving/node"
)

// GetClusterID returns the ID with which processes start. It is empty until the cluster exists.
func (c *Cluster) GetClusterID() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clusterID
}

// ReloadClusterID takes the ID of later starts from the servers' data directories, and writes it to cluster.json.
func (c *Cluster) ReloadClusterID() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var newest meta.ClusterIdentity
	for _, server := range selectServers(c.processes) {
		// A server reports its own unreadable directory. One that an accepted loss has left out has fewer earlier IDs.
		identity, err := node.ReadClusterIdentity(server.DataDirectory)
		if err == nil && identity.ClusterID != 0 && (newest.ClusterID == 0 || len(identity.EarlierClusterIDs) > len(newest.EarlierClusterIDs)) {
			newest, c.clusterID = identity, identity.ClusterID.String()
		}
	}
	return c.writeManifest()
}

// getEnvironment passes the cluster's ID, and hides an inherited one. Unlike the flag,
// the variable also suits a Config.Binary of an earlier release.
func (c *Cluster) getEnvironment() []string {
	return slices.Concat(os.Environ(), c.config.Environment, []string{"JORVIK_CLUSTER_ID=" + c.clusterID})
}
