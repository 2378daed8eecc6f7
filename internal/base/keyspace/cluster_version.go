package keyspace

// ClusterVersion numbers the releases' messages, commands and stored formats. A process exchanges
// messages only with those of LatestClusterVersion, and reads the stored data of every version.
type ClusterVersion uint16

const (
	// ClusterVersion1 is release 71cff9e, which stores it as zero.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is release 838b2c3. It adds fast commit and the oracle's batch records.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 is release 09c3f79. It adds the cluster's tag in timestamps.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 adds configured cluster IDs.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 adds stored evidence of rollbacks, replicated timers and the lineage of continuous backups.
	ClusterVersion5 ClusterVersion = 5

	// LatestClusterVersion is the version of this binary.
	LatestClusterVersion = ClusterVersion5
)
