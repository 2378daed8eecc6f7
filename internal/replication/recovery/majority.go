package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A named server may still run, and another command may name this plan's members and continue from it. The checks of
// this file let at most one of the two commands proceed without Authority.AcceptsLoss (S33).

var (
	// ErrHalfDeclared reports a command that names half of a membership's voters.
	ErrHalfDeclared = errors.New("half of the voters is declared lost, and another command could continue from that half")
	// ErrDeclaredMember reports a plan with a member that an earlier command has named.
	ErrDeclaredMember = errors.New(
		"an earlier command has declared a remaining member lost, and may have continued the shard without it")
)

// checkDeclaredVoters returns an error if another command could continue the group from the named voters.
func (g *group) checkDeclaredVoters() error {
	if index := slices.IndexFunc(g.listDescriptors(), g.lacksUnnamedMajority); index >= 0 {
		voters := g.listDescriptors()[index].ListVoters()
		return fmt.Errorf("%w: the voters are at %v", ErrHalfDeclared, keyspace.ListAddresses(voters))
	}
	if index := slices.IndexFunc(g.members, g.wasDeclared); index >= 0 && slices.ContainsFunc(g.missing, g.isNamed) {
		return fmt.Errorf("%w: that member is at %s", ErrDeclaredMember, g.members[index].Address)
	}
	return nil
}

// lacksUnnamedMajority reports whether at least half of the voters of descriptor are named. It allows one of two
// voters if more than half of all members, learners included, take part with an intact store.
func (g *group) lacksUnnamedMajority(descriptor keyspace.Descriptor) bool {
	if descriptor.HasQuorum(func(voter keyspace.Replica) bool { return !g.isNamed(voter) }) {
		return false
	}
	intactCount := 0
	for _, m := range g.members {
		if _, isMember := descriptor.FindMember(m.ID); isMember && !m.isDamaged() {
			intactCount++
		}
	}
	return len(descriptor.ListVoters()) > minVoterCount || 2*intactCount <= len(descriptor.Replicas)
}

// wasDeclared reports whether the stop of any member has recorded that its command named m.
func (g *group) wasDeclared(m Member) bool {
	return slices.ContainsFunc(g.members, func(other Member) bool {
		return slices.Contains(other.Report.DeclaredNodes, m.NodeID)
	})
}
