package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

var conditionNames = map[recovery.Condition]string{
	recovery.ConditionUnavailable: "loading", recovery.ConditionIntact: "intact",
	recovery.ConditionDamaged: "damaged", recovery.ConditionLost: "lost", recovery.ConditionRepaired: "repaired",
}

// declarationPrinter shows each group when it is first found without a leader, and again when it is recovered.
type declarationPrinter struct {
	writer io.Writer
	// states holds the last state that was printed for each group. It is nil before the first round.
	states    map[keyspace.ShardID]string
	recovered map[keyspace.ShardID]bool
	// namedCount is the number of identities of Progress.Named that have been printed.
	namedCount int
}

func (p *declarationPrinter) writeRound(progress recovery.Progress) {
	if p.states == nil {
		p.states, p.recovered = map[keyspace.ShardID]string{}, map[keyspace.ShardID]bool{}
	}
	for _, identity := range progress.Named[p.namedCount:] {
		fmt.Fprintf(p.writer, "%s resolves to node %d\n", identity.Address, identity.NodeID)
	}
	p.namedCount = len(progress.Named)
	for _, result := range progress.Results {
		if _, isShown := p.states[result.Shard]; isShown && result.Err != nil {
			continue
		}
		if state := formatGroup(progress, result.Shard); state != p.states[result.Shard] {
			p.states[result.Shard] = state
			fmt.Fprint(p.writer, "\n", state)
		}
		if result.Err == nil {
			p.recovered[result.Shard] = true
			fmt.Fprintf(p.writer, "shard %s is recovered %s\n", formatShard(result.Shard), describePlan(result.Plan))
		}
	}
}

func (p *declarationPrinter) writeSuccess(progress recovery.Progress, declared []keyspace.Address) {
	fmt.Fprintf(p.writer, "\nEvery shard commits; %d needed a recovery.\n", len(p.recovered))
	for _, address := range declared {
		// A server that answers at a declared address has a new disk, or may be a survivor.
		if progress.Survey.Failures[address] != nil {
			// No survey shows that disk to be redundant: another one may be an old copy, and cannot know it.
			fmt.Fprintf(p.writer, "Start %s again only on an empty data directory. Keep its present one until you have checked the latest\n"+
				"confirmed orders: if a remaining disk is an old copy, or a loss was accepted, it may hold their only copy.\n", address)
		}
	}
}

// writeFailures explains each group that still has no leader.
func (p *declarationPrinter) writeFailures(progress recovery.Progress) {
	var failures shardMessages
	for _, result := range progress.Results {
		message := "recovered, but no leader has been elected yet"
		if result.Err != nil {
			message = result.Err.Error()
		}
		if remedy := recovery.GetRemedy(result.Err); remedy != "" {
			message = recovery.GetCode(result.Err).Format(message) + "\n  what helps: " + remedy
		} else {
			message += "\n  what helps: read the servers' logs, and repeat the command"
		}
		if recovery.NeedsAcceptedLoss(result.Err) {
			message += "\n  --accept-loss would continue " + describePlan(result.Plan)
		}
		failures.add(result.Shard, message)
	}
	if len(progress.Results) > 0 {
		fmt.Fprintln(p.writer, "\nThese shards cannot commit:")
		failures.write(p.writer)
	}
}

func formatEntry(entry recovery.EntryID) string {
	if entry.Index == 0 {
		return "-"
	}
	return fmt.Sprintf("%d/%d", entry.Term, entry.Index)
}

// formatGroup returns a table of the members of shard, as their servers have reported them.
func formatGroup(progress recovery.Progress, shard keyspace.ShardID) string {
	membership := progress.Survey.FindMembership(shard)
	if membership.Epoch == 0 {
		return fmt.Sprintf("shard %s has no leader, and no server that answers has held it\n", formatShard(shard))
	}
	var text strings.Builder
	fmt.Fprintf(&text, "shard %s has no leader at epoch %d; entries are TERM/INDEX\n", formatShard(shard), membership.Epoch)
	table := newTableWriter(&text)
	fmt.Fprintln(table, "  ADDRESS\tNODE\tROLE\tCONDITION\tLAST ENTRY\tCOMMITTED\tLACKS COMMIT")
	for _, member := range membership.Replicas {
		role := "voter"
		if member.IsLearner {
			role = "learner"
		}
		condition, report := findMemberReport(progress.Survey, shard, member)
		if slices.Contains(progress.Named, recovery.Identity{Address: member.Address, NodeID: member.NodeID}) {
			condition += ", declared"
		}
		fmt.Fprintf(table, "  %s\t%d\t%s\t%s\t%s\t%s\t%s\n", member.Address, member.NodeID, role, condition,
			formatEntry(report.Log.GetLast()), formatEntry(report.Commit), formatEntry(report.MissingCommit))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}

// findMemberReport returns a zero report if the member's server has none.
func findMemberReport(survey *recovery.Survey, shard keyspace.ShardID, member keyspace.Replica) (condition string, _ recovery.ReplicaReport) {
	index := slices.IndexFunc(survey.Servers, func(server recovery.ServerReport) bool { return server.Address == member.Address })
	if index < 0 {
		return "no answer", recovery.ReplicaReport{}
	}
	if survey.Servers[index].NodeID != member.NodeID {
		return "disk replaced", recovery.ReplicaReport{}
	}
	for _, report := range survey.Servers[index].Replicas {
		if report.Membership.ID == shard && report.ID == member.ID {
			if report.PrefixCondition.HasLog() {
				return "incomplete", report
			}
			return conditionNames[report.Condition], report
		}
	}
	return "absent", recovery.ReplicaReport{}
}

// describePlan completes a sentence that begins with what happens to the shard.
func describePlan(plan recovery.Plan) string {
	text := fmt.Sprintf("from the survivor at %s, whose last entry is %s", plan.Survivor.Address, formatEntry(plan.Survivor.Report.Log.GetLast()))
	if source := plan.Force.Source; source.ID != 0 {
		text += fmt.Sprintf("\n  it copies the log of the damaged replica at %s after index %d", source.Address, plan.Force.CommonIndex)
	}
	if voters := plan.Force.Membership.Replicas; len(voters) > 0 {
		text += "\n  its voters are now " + formatAddresses(keyspace.ListAddresses(voters))
	}
	for _, split := range plan.Force.Splits {
		if split.Child.ID == 0 {
			continue
		}
		text += fmt.Sprintf("\n  shard %s has no store left, and continues from the survivor's rows from before its split", formatShard(split.Child.ID))
	}
	for _, member := range plan.NewerLogs {
		text += fmt.Sprintf("\n  the log at %s is newer, up to %s, and is not used", member.Address, formatEntry(member.Report.Log.GetLast()))
	}
	if plan.UnconfirmedMember != "" {
		text += fmt.Sprintf("\n  warning: only %s has the commits since a restart of all voters; if its directory has run in a copy of the cluster,"+
			"\n  they are the copy's, and the cluster's own are only on the declared disk", plan.UnconfirmedMember)
	}
	if plan.LacksKnownCommits {
		text += "\n  the commits that the survivor lacks are lost"
	} else if plan.LosesCommits {
		text += "\n  any commit that only the missing voters have is lost"
	}
	return text
}
