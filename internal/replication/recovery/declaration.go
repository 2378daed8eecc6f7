package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

const (
	// roundInterval lets a forced group elect its leader before the next survey.
	roundInterval = 300 * time.Millisecond
	// maxBlockedRounds is the number of rounds in a row without progress that end a declaration.
	maxBlockedRounds = 3
)

// The errors of a Declaration. Each may be wrapped.
var (
	// ErrInvalidDeclaration reports an address that is unknown, or whose server is in working order.
	ErrInvalidDeclaration = errors.New("nothing was changed")
	// ErrIncomplete reports groups that still do not commit.
	ErrIncomplete = errors.New("not every shard commits")
)

// Declaration is an operator's command to run S27 for every group without a
// leader. It exists only while it runs (R3). Its callbacks run on Loop.
type Declaration struct {
	Runtime loop.Runtime
	Loop    loop.Loop
	Cluster Cluster
	// Seeds should be every server that is known.
	Seeds []keyspace.Address
	// Addresses are those of the servers that are declared lost.
	Addresses   []keyspace.Address
	AcceptsLoss bool
	// Timeout bounds the wait for the groups to commit.
	Timeout time.Duration
	// OnRound, unless nil, receives the progress after each attempt.
	OnRound func(Progress)

	progress     Progress
	run          Run
	deadline     time.Duration
	blockedCount int
	// isPrepared reports that Prepare has resolved Addresses.
	isPrepared bool
	// unresolved holds the addresses that have never answered, until the directory has.
	unresolved []keyspace.Address
	// hasCommitted holds the groups that have had a leader since the command began.
	// The operator has not seen their later states, so it leaves them alone.
	hasCommitted map[keyspace.ShardID]bool
}

// Progress is the state of a Declaration.
type Progress struct {
	// Named holds the identities that the addresses resolved to.
	Named []Identity
	// Survey is the latest.
	Survey *Survey
	// Results holds the groups that had no leader in Survey, or one that lacks a split.
	Results []Result
}

// Execute runs on Loop, and succeeds once every group has a confirmed leader and every key has a group.
func (d *Declaration) Execute(done func(Progress, error)) {
	d.deadline, d.hasCommitted = d.Runtime.Now()+d.Timeout, map[keyspace.ShardID]bool{}
	if d.isPrepared {
		d.run.Cluster = d.Cluster
		d.run.SurveyAll(func(survey *Survey) { d.runRound(survey, done) })
		return
	}
	d.surveyAndResolve(func(survey *Survey, err error) {
		if err != nil {
			done(Progress{Survey: survey}, err)
			return
		}
		d.runRound(survey, done)
	})
}

func (d *Declaration) surveyAndResolve(done func(*Survey, error)) {
	d.progress = Progress{}
	d.run = Run{Loop: d.Loop, Cluster: d.Cluster, Seeds: d.Seeds, Authority: Authority{IsOperator: true, AcceptsLoss: d.AcceptsLoss}}
	d.run.SurveyAll(func(survey *Survey) { done(survey, d.resolveAddresses(survey)) })
}

func (d *Declaration) resolveAddresses(survey *Survey) error {
	if len(survey.Servers) == 0 {
		return fmt.Errorf("%w: no server answers: %w", ErrIncomplete, survey.Failures[slices.Min(d.Seeds)])
	}
	var unknown keyspace.Address
	d.unresolved = slices.Clone(d.Addresses)
	for _, address := range d.Addresses {
		identities, isAwaited := listIdentities(survey, address)
		server := survey.findServer(address)
		if server != nil {
			identities = slices.DeleteFunc(identities, func(id keyspace.NodeID) bool { return id == server.NodeID })
		} else if len(identities) > 0 || survey.Failures[address] != nil {
			// A later survey covers fewer groups, and may lack the one that knows the identity.
			d.run.Authority.NamedSeeds = append(d.run.Authority.NamedSeeds, address)
		}
		switch {
		case len(identities) > 0:
			d.run.Authority.Named = append(d.run.Authority.Named, identities...)
		case server != nil && isAwaited:
			identities, d.run.NamedRunning = []keyspace.NodeID{server.NodeID}, append(d.run.NamedRunning, server.NodeID)
		case server != nil:
			err := fmt.Errorf("%w: the node at %s is running, and each of its shards has a leader", ErrInvalidDeclaration, address)
			if len(d.Addresses) > 1 {
				err = fmt.Errorf("%w; repeat the command without that address", err)
			}
			return err
		case !survey.isKnownAddress(address) && !survey.isSilentSeed(address):
			unknown = address
		}
		for _, id := range identities {
			d.progress.Named = append(d.progress.Named, Identity{address, id})
		}
	}
	// The directory may list the address, and may itself wait for this declaration.
	if unknown != "" && (survey.Directory != nil || len(d.progress.Named)+len(d.run.Authority.NamedSeeds) == 0) {
		return fmt.Errorf("%w: no server knows a node at %s; the addresses that do not answer are %v; "+
			"correct %[2]s if it is mistyped, or else repeat the command without that address",
			ErrInvalidDeclaration, unknown, slices.Sorted(maps.Keys(survey.Failures)))
	}
	return nil
}

// listIdentities returns the identities that the groups or the directory list at
// address, and whether one of those groups has no leader.
func listIdentities(survey *Survey, address keyspace.Address) (identities []keyspace.NodeID, isAwaited bool) {
	for _, shard := range survey.ListShards() {
		for _, descriptor := range survey.listAwaitedDescriptors(shard) {
			for _, member := range descriptor.Replicas {
				if member.Address == address {
					identities, isAwaited = append(identities, member.NodeID), isAwaited || !survey.HasLeader(shard)
				}
			}
		}
	}
	if survey.Directory != nil {
		for _, server := range survey.Directory.Servers {
			if server.Address == address {
				identities = append(identities, server.NodeID)
			}
		}
	}
	slices.Sort(identities)
	return slices.Compact(identities), isAwaited
}

// listAwaitedDescriptors returns every descriptor of shard whose members a plan may wait for.
// A pending one may list a server that neither a committed one nor the directory has.
func (s *Survey) listAwaitedDescriptors(shard keyspace.ShardID) []keyspace.Descriptor {
	known := s.FindMembership(shard).Descriptor
	descriptors := []keyspace.Descriptor{known, s.findNewestDescriptor(shard)}
	for _, server := range s.Servers {
		if report := server.findReplica(shard); report != nil {
			descriptors = append(descriptors, slices.DeleteFunc(slices.Clone(report.Pending), func(pending keyspace.Descriptor) bool { return pending.Epoch <= known.Epoch })...)
		}
	}
	return descriptors
}

// resolveRemainingAddresses names the identities at d.unresolved once the directory answers, which
// it may do only after this declaration has recovered its group. An address that has answered meanwhile names none.
func (d *Declaration) resolveRemainingAddresses(survey *Survey) {
	d.unresolved = slices.DeleteFunc(d.unresolved, func(address keyspace.Address) bool { return survey.findServer(address) != nil })
	if survey.Directory == nil {
		return
	}
	for _, server := range survey.Directory.Servers {
		if slices.Contains(d.unresolved, server.Address) && !slices.Contains(d.progress.Named, server) {
			d.run.Authority.Named, d.progress.Named = append(d.run.Authority.Named, server.NodeID), append(d.progress.Named, server)
		}
	}
	d.unresolved = nil
}

func (d *Declaration) runRound(survey *Survey, done func(Progress, error)) {
	d.resolveRemainingAddresses(survey)
	attempt := d.run
	attempt.ID = d.Runtime.Uint64()
	var skipped []Result
	for _, shard := range survey.ListShards() {
		switch {
		case survey.hasCompleteLeader(shard):
			d.hasCommitted[shard] = true
		case d.hasCommitted[shard]:
			skipped = append(skipped, Result{Shard: shard, Err: ErrLeaderLost})
		default:
			attempt.Shards = append(attempt.Shards, shard)
		}
	}
	finishRound := func(results []Result) {
		d.progress.Survey, d.progress.Results = survey, append(results, skipped...)
		d.finishRound(done)
	}
	if len(attempt.Shards) == 0 {
		finishRound(nil)
	} else {
		attempt.Recover(survey, finishRound)
	}
}

func (d *Declaration) finishRound(done func(Progress, error)) {
	if d.OnRound != nil {
		d.OnRound(d.progress)
	}
	results := d.progress.Results
	// A survey during a split may lack the child, so a missing range takes maxBlockedRounds too.
	awaitsDirectory := len(results) == 0 && d.progress.Survey.Directory == nil
	if d.blockedCount++; awaitsDirectory || slices.ContainsFunc(results, func(result Result) bool { return GetRemedy(result.Err) == "" }) {
		d.blockedCount = 0
	}
	switch {
	case len(results) == 0 && d.progress.Survey.checkRanges() == nil:
		done(d.progress, nil)
	case d.blockedCount < maxBlockedRounds && d.Runtime.Now() < d.deadline:
		d.Loop.After(roundInterval, func() { d.run.SurveyAll(func(survey *Survey) { d.runRound(survey, done) }) })
	case len(results) == 0:
		done(d.progress, d.progress.Survey.checkRanges())
	default:
		done(d.progress, fmt.Errorf("%w: %d have no leader", ErrIncomplete, len(results)))
	}
}
