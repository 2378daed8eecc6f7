package recovery

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// The errors of a Result, beside those of NewPlan.
var (
	// ErrInProgress reports a replica that another recovery has stopped.
	ErrInProgress = errors.New("another recovery is in progress")
	// ErrLeaderLost reports a group that has committed during a Declaration, which then leaves it alone.
	ErrLeaderLost = errors.New("the shard has lost its leader since the command began")
	// ErrInterrupted reports a survivor that did not confirm the plan. It may still carry it out.
	ErrInterrupted = errors.New("the survivor did not confirm the recovery")
)

// Cluster reaches the servers without a quorum. Each method calls done once, on
// any goroutine, and within a timeout of its own.
type Cluster interface {
	// Call may deliver request more than once, and after it has failed.
	Call(address keyspace.Address, request Request, done func(Response, error))
	GetDirectory(done func(Directory, error))
}

// Run is one attempt at S27, for several groups at once. Its methods and
// callbacks run on Loop.
type Run struct {
	Loop    loop.Loop
	Cluster Cluster
	// ID must be random.
	ID uint64
	// Seeds are surveyed, and so is every member that they report, transitively.
	Seeds []keyspace.Address
	// Shards selects the groups. Empty means all.
	Shards    []keyspace.ShardID
	Authority Authority
	// NamedRunning holds identities that the operator has named although they answer. They
	// count as named only in a group whose best log is otherwise passed over.
	NamedRunning []keyspace.NodeID
}

// Result is what a Run did for one group.
type Result struct {
	Shard keyspace.ShardID
	// Plan has been forced if Err is nil.
	Plan Plan
	Err  error

	authority Authority
}

// Execute surveys the groups and recovers those that need it. It asks the
// directory only if it can do nothing without it.
func (r *Run) Execute(done func([]Result)) {
	r.Survey(nil, func(survey *Survey) {
		results := r.planGroups(survey)
		isRecoverable := func(result Result) bool { return result.Err == nil }
		needsDirectory := func(result Result) bool { return errors.Is(result.Err, ErrNeedsDirectory) }
		if slices.ContainsFunc(results, isRecoverable) || !slices.ContainsFunc(results, needsDirectory) {
			r.Recover(survey, done)
			return
		}
		r.SurveyAll(func(survey *Survey) { r.Recover(survey, done) })
	})
}

// SurveyAll is a Survey that also covers the directory, if that answers.
func (r *Run) SurveyAll(done func(*Survey)) {
	r.Cluster.GetDirectory(func(directory Directory, err error) {
		r.Loop.Post(func() {
			if err != nil {
				r.Survey(nil, done)
			} else {
				r.Survey(&directory, done)
			}
		})
	})
}

// Survey asks the seeds, the servers of directory unless it is nil, and the members and seeds that they report.
func (r *Run) Survey(directory *Directory, done func(*Survey)) {
	survey := &Survey{Directory: directory, Failures: map[keyspace.Address]error{}}
	isAsked := map[keyspace.Address]bool{}
	calls := newCallGroup(r, func() {
		slices.SortFunc(survey.Servers, func(a, b ServerReport) int { return cmp.Compare(a.Address, b.Address) })
		done(survey)
	})
	var askServer func(keyspace.Address)
	isResolved := map[keyspace.Address]bool{}
	// A --join entry may be another spelling of an address, or a name for several servers.
	resolveSeed := func(seed keyspace.Address) {
		if isAsked[seed] || isResolved[seed] {
			return
		}
		isResolved[seed] = true
		calls.start(seed, Request{Survey: &SurveyRequest{Shards: r.Shards, IsToSeed: true}}, func(response Response, err error) {
			if err != nil {
				survey.Failures[seed] = err
			} else {
				askServer(response.Server.Address)
			}
		})
	}
	askServer = func(address keyspace.Address) {
		if isAsked[address] {
			return
		}
		isAsked[address] = true
		calls.start(address, Request{Survey: &SurveyRequest{Shards: r.Shards}}, func(response Response, err error) {
			switch server := response.Server; {
			case err != nil:
				survey.Failures[address] = err
			case server.Address != address:
				askServer(server.Address)
			default:
				survey.Servers = append(survey.Servers, server)
				for _, member := range server.listMembers() {
					askServer(member.Address)
				}
				for _, report := range server.Replicas {
					for _, former := range report.FormerMembers {
						askServer(former)
					}
				}
				for _, seed := range server.Seeds {
					resolveSeed(seed)
				}
			}
		})
	}
	for _, seed := range r.Seeds {
		askServer(seed)
	}
	if directory != nil {
		for _, server := range directory.Servers {
			askServer(server.Address)
		}
	}
	calls.finishCall()
}

func (r *Run) planGroups(survey *Survey) (results []Result) {
	shards := r.Shards
	if len(shards) == 0 {
		shards = survey.ListShards()
	}
	for _, shard := range shards {
		authority := r.getAuthority(shard, survey)
		plan, err := NewPlan(shard, survey, authority)
		if err == nil && !r.Authority.IsOperator && slices.ContainsFunc(plan.Members, func(m Member) bool { return m.Report.Token != 0 && m.Report.Condition.hasStore() }) {
			err = ErrInProgress
		}
		results = append(results, Result{shard, plan, err, authority})
	}
	return results
}

func (r *Run) getAuthority(shard keyspace.ShardID, survey *Survey) Authority {
	authority := r.Authority
	if len(authority.Named) > 0 && errors.Is(checkPlan(shard, survey, authority), ErrHalfDeclared) {
		// A voter whose server reports its loss needs no declaration. The command then only confirms the others' history (S28).
		g := newGroup(shard, survey, authority, false)
		authority.Named = slices.DeleteFunc(slices.Clone(authority.Named), func(id keyspace.NodeID) bool {
			return slices.ContainsFunc(g.missing, func(voter keyspace.Replica) bool { return voter.NodeID == id && g.isLost(voter) })
		})
		if checkPlan(shard, survey, authority) != nil {
			authority = r.Authority
		}
	}
	if len(r.NamedRunning) > 0 {
		if plan, err := NewPlan(shard, survey, authority); errors.Is(err, ErrNoSurvivor) || len(plan.NewerLogs) > 0 || plan.SkipsVoters {
			authority.Named = slices.Concat(authority.Named, r.NamedRunning)
		}
	}
	return authority
}

func checkPlan(shard keyspace.ShardID, survey *Survey, authority Authority) error {
	_, err := NewPlan(shard, survey, authority)
	return err
}

// Recover continues from a first survey: it stops the members of each group that
// has a plan, surveys again, and forces the plans that still hold.
func (r *Run) Recover(first *Survey, done func([]Result)) {
	results := r.planGroups(first)
	var stops []Stop
	addresses := map[Stop]keyspace.Address{}
	calls := newCallGroup(r, func() {
		if !slices.ContainsFunc(results, func(result Result) bool { return result.Err == nil }) {
			done(results)
			return
		}
		surveyor := *r
		if r.Authority.AcceptsLoss {
			// A child that has a leader is not selected, and divideRange would take it for lost.
			surveyor.Shards = nil
		}
		surveyor.Survey(first.Directory, func(second *Survey) {
			second.KeepStopped(first, stops)
			r.forcePlans(second, results, stops, addresses, done)
		})
	})
	for i, result := range results {
		if errors.Is(result.Err, ErrOnlySplitRows) && result.authority.AcceptsLoss {
			calls.revertReplicas(&results[i])
		}
		if result.Err != nil {
			continue
		}
		for _, m := range result.Plan.Members {
			request := &StopRequest{
				Shard: result.Shard, Replica: m.ID, Process: m.Process, LastEntry: m.getLastEntry(), RunID: r.ID,
				Exempt: result.Plan.Exempt, MayBeRemoved: slices.Contains(result.Plan.ListRemoved(), m.ID),
				DeclaredNodes: result.authority.Named, HasLeader: first.HasLeader(result.Shard),
			}
			calls.start(m.Address, Request{Stop: request}, func(response Response, err error) {
				if stop := (Stop{result.Shard, response.Token}); err == nil && stop.Token != 0 {
					stops, addresses[stop] = append(stops, stop), m.Address
				}
			})
		}
	}
	calls.finishCall()
}

func (r *Run) forcePlans(second *Survey, results []Result, stops []Stop, addresses map[Stop]keyspace.Address, done func([]Result)) {
	calls := newCallGroup(r, func() { done(results) })
	for i := range results {
		result := &results[i]
		if result.Err != nil {
			continue
		}
		removed := result.Plan.ListRemoved()
		if result.Plan, result.Err = ConfirmPlan(result.Shard, second, result.authority); result.Err == nil {
			result.Err = result.Plan.CheckRemovals(removed)
		}
		if result.Err != nil {
			for _, stop := range stops {
				if stop.Shard == result.Shard {
					calls.start(addresses[stop], Request{Resume: &stop}, func(Response, error) {})
				}
			}
			continue
		}
		calls.start(result.Plan.Survivor.Address, Request{Force: &result.Plan.Force}, func(response Response, err error) {
			if err != nil || !response.IsForced {
				result.Err = errors.Join(ErrInterrupted, err)
			}
		})
	}
	calls.finishCall()
}

// callGroup calls done once all of its calls have finished. Its creator counts as
// one call, and finishes that after starting the others.
type callGroup struct {
	run       *Run
	openCount int
	done      func()
}

func newCallGroup(run *Run, done func()) *callGroup {
	return &callGroup{run: run, openCount: 1, done: done}
}

func (g *callGroup) start(address keyspace.Address, request Request, handle func(Response, error)) {
	g.openCount++
	g.run.Cluster.Call(address, request, func(response Response, err error) {
		g.run.Loop.Post(func() {
			handle(response, err)
			g.finishCall()
		})
	})
}

func (g *callGroup) finishCall() {
	if g.openCount--; g.openCount == 0 {
		g.done()
	}
}
