package keyspace

// ClusterVersion numbers the sets of messages, commands and stored formats. A binary
// supports every version up to its LatestClusterVersion. Zero, which a binary of
// version 1 sends by omission, ranks below every version.
type ClusterVersion uint16

const (
	// ClusterVersion1 is release 71cff9e.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is release 838b2c3. It adds fast commit and the oracle's batch records.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 has every message and record that release 838b2c3 would misread.
	ClusterVersion3 ClusterVersion = 3

	// LatestClusterVersion is the highest version that this binary supports.
	LatestClusterVersion = ClusterVersion3
)
