package keyspace

// ClusterVersion numbers the sets of messages, commands and stored formats. A binary
// supports every version up to its LatestClusterVersion. Zero, which a binary of
// version 1 sends by omission, ranks below every version.
type ClusterVersion uint16

const (
	// ClusterVersion1 is release 71cff9e.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 adds fast commit and the oracle's batch records.
	ClusterVersion2 ClusterVersion = 2

	// LatestClusterVersion is the highest version that this binary supports.
	LatestClusterVersion = ClusterVersion2
)
