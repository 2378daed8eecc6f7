package meta

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// The errors of Client. Each may be wrapped.
var (
	// ErrUnavailable reports that no answer arrived in time. The request may still take effect.
	ErrUnavailable = errors.New("metadata group unavailable")
	// ErrSnapshotExpired reports that the safe point has passed a snapshot.
	ErrSnapshotExpired = errors.New("snapshot expired")
	// ErrRefused reports a request that repeating will not help.
	ErrRefused = errors.New("refused")
	// ErrWrongCluster reports that two processes belong to different clusters.
	ErrWrongCluster = errors.New("wrong cluster")

	// ErrClusterReplaced reports that an accepted loss has given the cluster a new ID. It is also an ErrWrongCluster.
	ErrClusterReplaced = fmt.Errorf("%w", ErrWrongCluster)
	// ErrRestart asks the process of a Server to open its data directory again, under the new ID that it now has.
	ErrRestart = errors.New("the server restarts under its new cluster ID")

	errNotLeader = errors.New("not the metadata leader")
	errNoCluster = errors.New("no cluster ID")
)

// errorCodes numbers the errors that cross the network. Append only.
var errorCodes = []error{ErrUnavailable, ErrSnapshotExpired, ErrRefused, ErrWrongCluster, errNotLeader, errNoCluster, ErrClusterReplaced}

// request is a message of transport.ChannelMetaRequest with one operation set.
// Every operation is idempotent.
type request struct {
	ID uint64 `json:",omitzero"`
	// ClusterID is zero if the sender has none yet. A server with another ID serves only Probe and Bootstrap.
	ClusterID ClusterID `json:",omitzero"`

	// Any server answers these.
	Locate    *locateRequest        `json:",omitzero"`
	Probe     bool                  `json:",omitzero"`
	Inspect   bool                  `json:",omitzero"`
	Bootstrap *ClusterIdentity      `json:",omitzero"`
	Verify    *replica.VerifyTicket `json:",omitzero"`
	Recovery  *recovery.Request     `json:",omitzero"`
	Change    *reconfig.Change      `json:",omitzero"`

	// ClientCommit is for a replica of any server.
	ClientCommit *replica.ClientCommitRequest `json:",omitzero"`

	// BackupTask is for any server's BackupService, and BackupCall for the leader's.
	BackupTask, BackupCall json.RawMessage `json:",omitzero"`

	// These are the steps of an accepted loss (S32), which a suspended server answers too.
	LossSurvey *recovery.SurveyRequest `json:",omitzero"`
	Suspend    *SuspendRequest         `json:",omitzero"`
	// SwitchTo is the new ID.
	SwitchTo ClusterID `json:",omitzero"`

	// Only the leader answers these.
	Initialize    *initialization       `json:",omitzero"`
	Heartbeat     *heartbeat            `json:",omitzero"`
	Directory     *directoryRequest     `json:",omitzero"`
	Status        bool                  `json:",omitzero"`
	Balance       bool                  `json:",omitzero"`
	Hold          *keyspace.Timestamp   `json:",omitzero"`
	AdvanceAbove  *keyspace.Timestamp   `json:",omitzero"`
	TimestampBand keyspace.Band         `json:",omitzero"`
	Decommission  *decommissionRequest  `json:",omitzero"`
	DeadNodes     []recovery.Identity   `json:",omitzero"`
	CommitRecords *commitRecordsRequest `json:",omitzero"`
	LossTS        bool                  `json:",omitzero"`
	History       bool                  `json:",omitzero"`
}

// isToSeed reports a request that changes nothing, and whose answer does not depend on the name that was dialed.
func (r request) isToSeed() bool {
	return r.Locate != nil || r.Probe || r.Recovery != nil && r.Recovery.Survey != nil && r.Recovery.Survey.IsToSeed ||
		r.LossSurvey != nil && r.LossSurvey.IsToSeed
}

// reply is a message of transport.ChannelMetaReply.
type reply struct {
	ID    uint64       `json:",omitzero"`
	Hint  leaderHint   `json:",omitzero"`
	Error *remoteError `json:",omitzero"`
	// AnnouncedTo marks a hint that the leader sends unasked to a silent node.
	AnnouncedTo keyspace.NodeID `json:",omitzero"`

	Probe         ProbeReply             `json:",omitzero"`
	Inspection    Inspection             `json:",omitzero"`
	Verification  replica.VerifyReport   `json:",omitzero"`
	Heartbeat     heartbeatReply         `json:",omitzero"`
	Directory     directoryReply         `json:",omitzero"`
	Status        Status                 `json:",omitzero"`
	Recovery      recovery.Response      `json:",omitzero"`
	CommitRecords recovery.CommitRecords `json:",omitempty"`
	LossTS        keyspace.Timestamp     `json:",omitzero"`
	Backup        json.RawMessage        `json:",omitzero"`
	CommitVerdict replica.CommitVerdict  `json:",omitzero"`
	// History is the metadata group's. It answers request.History, and a directoryRequest with an earlier ServedTerm.
	History            recovery.History `json:",omitzero"`
	AlreadyInitialized bool             `json:",omitzero"`
}

// leaderHint is what a process knows of the metadata group.
type leaderHint struct {
	ClusterID ClusterID
	// Leader has led in Term.
	Leader keyspace.Address
	Term   uint64
	// Members were the group's at Epoch.
	Members []keyspace.Address
	Epoch   uint64
}

type locateRequest struct {
	// IsServer lets a probe discover servers that no --join lists.
	IsServer bool
}

// ProbeReply is what any server tells any caller about itself.
type ProbeReply struct {
	Node            NodeRecord
	ClusterIdentity ClusterIdentity
	Seeds           []keyspace.Address
	// Peers are the other servers that this one has heard of.
	Peers []keyspace.Address
	// Incarnation identifies the process. Only the reply to a LossSurvey has it.
	Incarnation uint64 `json:",omitzero"`
	// Lists is zero unless the server has a replica of the metadata group.
	Lists recovery.MetadataLists `json:",omitzero"`
}

type heartbeat struct {
	NodeID keyspace.NodeID
	Zone   string
	// Incarnation identifies the process. A new one must echo the leader's Challenge,
	// so that a delayed message cannot bring back an earlier identity.
	Incarnation uint64
	Challenge   uint64 `json:",omitzero"`
	// Report is omitted once the leader has acknowledged ReportVersion.
	ReportVersion uint64
	Report        *NodeReport `json:",omitzero"`
	// Commits holds the last commits of the node's leaders that earlier heartbeats have not delivered.
	Commits recovery.CommitRecords `json:",omitempty"`
	// IsStarting asks for heartbeatReply.Recovering.
	IsStarting bool `json:",omitzero"`
	// IsUnanswered reports that the last heartbeat got no reply, so the node may accept no connections.
	IsUnanswered bool `json:",omitzero"`
}

// NodeReport is the part of a heartbeat that rarely changes.
type NodeReport struct {
	// Seeds is the node's --join list.
	Seeds   []keyspace.Address `json:",omitzero"`
	IsReady bool
	// UnreadyCode is the cause for which the replicas have been unready for unreadyHeartbeats, if they have.
	UnreadyCode runbook.Code `json:",omitzero"`
	Replicas    []ReplicaReport
	Health      HealthReport       `json:",omitzero"`
	Awaited     []keyspace.Address `json:",omitzero"`
	// Retired lists the shards of which the node keeps a corrupt replica's files.
	Retired      []keyspace.ShardID `json:",omitzero"`
	HasDiskFault bool               `json:",omitzero"`
	// HasFailedDisk is placement.Node.HasFailedDisk. The node times it, so a new metadata leader does not restart the delay.
	HasFailedDisk bool `json:",omitzero"`
	// UsableBytes is placement.Node.UsableBytes.
	UsableBytes *int64 `json:",omitzero"`
	// SilentPeers is the result of replica.Host.ListSilentPeers.
	SilentPeers []keyspace.Address `json:",omitzero"`
}

// HealthReport is a node's part of its health.View.
type HealthReport struct {
	IsDegraded  bool `json:",omitzero"`
	IsInBackoff bool `json:",omitzero"`
	// IsSilent is health.Degradation.IsSilent.
	IsSilent   bool              `json:",omitzero"`
	CPUPercent health.CPUPercent `json:",omitzero"`
	// StolenCPUPercent is health.StealMeter.GetPercent.
	StolenCPUPercent health.CPUPercent `json:",omitzero"`
	// Suspects are the servers whose direct paths from the node are late or silent.
	Suspects []keyspace.Address `json:",omitzero"`
}

// ReplicaReport is one of a node's replicas.
type ReplicaReport struct {
	ShardID    keyspace.ShardID
	ReplicaID  keyspace.ReplicaID
	Leadership *LeadershipReport `json:",omitzero"`
	IsDamaged  bool              `json:",omitzero"`
	IsCorrupt  bool              `json:",omitzero"`
	// BlockingError says why the shard cannot recover by itself, and what helps.
	BlockingError string `json:",omitzero"`
}

func (r ReplicaReport) hasDamage() bool { return r.IsCorrupt || r.IsDamaged }

// LeadershipReport is a shard as its leader sees it.
type LeadershipReport struct {
	Descriptor    keyspace.Descriptor
	Term          uint64
	SizeBytes     int64
	Lost, Lagging []keyspace.ReplicaID `json:",omitzero"`
}

type heartbeatReply struct {
	// Challenge, if set, means that the heartbeat was not accepted.
	Challenge     uint64 `json:",omitzero"`
	ReportVersion uint64 `json:",omitzero"`
	// Create lists the node's shards of the initial layout that it lacks.
	Create []keyspace.Descriptor `json:",omitzero"`
	// Obsolete lists the shards that have removed a replica which the node reports or has retired.
	Obsolete []keyspace.Descriptor `json:",omitzero"`
	// IsDecommissioning tells a starting node that it will get no replica.
	IsDecommissioning bool `json:",omitzero"`
	// Recovering is a shard that must be rebuilt before the node counts as ready.
	Recovering keyspace.ShardID `json:",omitzero"`
}

type directoryRequest struct {
	// AfterVersion is the directory version up to which the client has every change.
	AfterVersion uint64
	// ServedTerm is the highest directoryReply.Term that the client has received.
	ServedTerm uint64 `json:",omitzero"`
	// IsPartial asks only for the routes that hold Positions.
	IsPartial bool                `json:",omitzero"`
	Positions []keyspace.Position `json:",omitzero"`
}

type directoryReply struct {
	directory.Changes
	// Term is one in which the leader has committed. HasLostTerm reports that its history lacks the request's ServedTerm.
	Term        uint64 `json:",omitzero"`
	HasLostTerm bool   `json:",omitzero"`
	// Index is that of the leader's last commit, which is from Term.
	Index uint64 `json:",omitzero"`
	// IsForRestore is in every reply, so that a client has it before it can reach a shard.
	IsForRestore  bool               `json:",omitzero"`
	FirstTaggedTS keyspace.Timestamp `json:",omitzero"`
}

type decommissionRequest struct {
	Address  keyspace.Address
	IsCancel bool
}

// remoteError carries an error and its sentinel between processes.
type remoteError struct {
	Code    uint
	Message string
}

func (e *remoteError) Error() string { return e.Message }

func (e *remoteError) Is(target error) bool {
	if e.Code >= uint(len(errorCodes)) {
		return false
	}
	sentinel := errorCodes[e.Code]
	return errors.Is(sentinel, target)
}

func newErrorReply(err error) reply {
	if err == nil {
		return reply{}
	}
	remote := &remoteError{Message: err.Error()}
	for code, sentinel := range errorCodes {
		if errors.Is(err, sentinel) {
			remote.Code = uint(code)
		}
	}
	return reply{Error: remote}
}

// encode returns the JSON form of value.
func encode[T request | reply | command | state](value T) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("meta: encode %T: %v", value, err))
	}
	return encoded
}

func decode[T request | reply | command | state](encoded []byte) (T, error) {
	var value T
	err := json.Unmarshal(encoded, &value)
	return value, err
}
