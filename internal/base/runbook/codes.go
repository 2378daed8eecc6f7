package runbook

// The codes that only the status page produces are in its status.js.

// Conditions of a process and its connections.
const (
	Starting             Code = "STARTING"
	ShuttingDown         Code = "SHUTTING_DOWN"
	NoClusterID          Code = "NO_CLUSTER_ID"
	NotJoined            Code = "NOT_JOINED"
	WrongCluster         Code = "WRONG_CLUSTER"
	ClusterReplaced      Code = "CLUSTER_REPLACED"
	Suspended            Code = "SUSPENDED"
	AdvertiseUnreachable Code = "ADVERTISE_UNREACHABLE"
	CertificateExpired   Code = "CERTIFICATE_EXPIRED"
	CertificateRejected  Code = "CERTIFICATE_REJECTED"
	ClusterUnreachable   Code = "CLUSTER_UNREACHABLE"
	ClusterRolledBack    Code = "CLUSTER_ROLLED_BACK"
)

// Conditions of a node.
const (
	NodeDown             Code = "NODE_DOWN"
	NodeWithoutHeartbeat Code = "NODE_WITHOUT_HEARTBEAT"
	NodeDegraded         Code = "NODE_DEGRADED"
	LinkDegraded         Code = "LINK_DEGRADED"
	ZoneMajority         Code = "ZONE_MAJORITY"
	DiskFault            Code = "DISK_FAULT"
	ReplicaDamaged       Code = "REPLICA_DAMAGED"
	ReplicaCatchingUp    Code = "REPLICA_CATCHING_UP"
	VoterDemoted         Code = "VOTER_DEMOTED"
)

// Conditions of a shard that waits for a server.
const (
	NoLeader         Code = "NO_LEADER"
	NoMetadataLeader Code = "NO_METADATA_LEADER"
	AwaitingVoters   Code = "AWAITING_VOTERS"
	AwaitingSeeds    Code = "AWAITING_SEEDS"
	ServersSilent    Code = "SERVERS_SILENT"
	VotersLost       Code = "VOTERS_LOST"
	NoSpareServer    Code = "NO_SPARE_SERVER"
)

// Conditions of a shard that may lack commits.
const (
	CommitsMissing       Code = "COMMITS_MISSING"
	PossibleOldCopy      Code = "POSSIBLE_OLD_COPY"
	MajorityMissing      Code = "MAJORITY_MISSING"
	LogsIncomplete       Code = "LOGS_INCOMPLETE"
	HalfDeclared         Code = "HALF_DECLARED"
	MemberDeclared       Code = "MEMBER_DECLARED"
	SurvivorMayBeRemoved Code = "SURVIVOR_MAY_BE_REMOVED"
)

// Conditions of a shard without an intact store.
const (
	NoIntactStore     Code = "NO_INTACT_STORE"
	OnlySplitRows     Code = "ONLY_SPLIT_ROWS"
	OnlyRetiredStores Code = "ONLY_RETIRED_STORES"
	ReplicasAbsent    Code = "REPLICAS_ABSENT"
	RangeWithoutShard Code = "RANGE_WITHOUT_SHARD"
)

// Conditions that a copy of a data directory can cause.
const (
	HistoryDiverged    Code = "HISTORY_DIVERGED"
	NoConfirmingPeer   Code = "NO_CONFIRMING_PEER"
	MissedColdStart    Code = "MISSED_COLD_START"
	CommitSourceGone   Code = "COMMIT_SOURCE_GONE"
	RemovalUnconfirmed Code = "REMOVAL_UNCONFIRMED"
)

// BackupLagging is the condition of a continuous backup that has fallen behind.
const BackupLagging Code = "BACKUP_LAGGING"

// Conditions of a restored cluster.
const (
	RestoreUnfinished Code = "RESTORE_UNFINISHED"
	ExpirySuspended   Code = "EXPIRY_SUSPENDED"
)
