package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

const (
	verifyPollInterval = 250 * time.Millisecond
	// A server fails its verification if it gives no answer for verifySilenceTimeout, or reads nothing for verifyStallTimeout.
	verifySilenceTimeout = 10 * time.Second
	verifyStallTimeout   = time.Minute
	fullVoterCount       = 3
)

// VerifyRequest configures Verify.
type VerifyRequest struct {
	// Address is the server to verify. If it is empty, every server is.
	Address keyspace.Address
	// RepairTimeout is the longest wait for repairs, counted from the end of the reads and from each repair.
	RepairTimeout time.Duration
	// OnProgress, if not nil, is called on the client's loop after each poll, and must not keep its argument.
	OnProgress func([]ServerVerification)
}

// ServerVerification is the state of one server's verification.
type ServerVerification struct {
	Address keyspace.Address
	replica.VerifyReport
	// Unrepaired is the part of Damage that the shards have yet to replace with an intact voter.
	Unrepaired []replica.Damage
	// Err says why the server's stores have not all been read, once the wait for it has ended.
	Err error

	answerTime, progressTime time.Duration
}

// IsRead reports whether the server has read all its stores.
func (s *ServerVerification) IsRead() bool { return s.Ticket.Process != 0 && s.PendingCount == 0 }

// verification is a call of Verify in progress. The client's loop owns it.
type verification struct {
	VerifyRequest
	client  *meta.Client
	servers []ServerVerification
	// repairTime is the last time at which a server was reading, or unrepairedCount fell.
	repairTime      time.Duration
	unrepairedCount int
	done            func([]ServerVerification, error)
}

// Verify makes servers read every block of their stores, and waits until the cluster has repaired the damage.
// The servers are intact if none has an Err or any Unrepaired.
func Verify(c *meta.Client, request VerifyRequest, done func([]ServerVerification, error)) {
	c.GetStatus(func(status meta.Status, err error) {
		var addresses []keyspace.Address
		if err == nil && request.Address != "" {
			addresses, err = StopTarget{Address: request.Address}.resolve(status)
		} else {
			for _, node := range status.Nodes {
				addresses = append(addresses, node.Address)
			}
		}
		if err != nil {
			done(nil, err)
			return
		}
		v := &verification{VerifyRequest: request, client: c, done: done}
		v.repairTime = v.client.GetTime()
		for _, address := range addresses {
			v.servers = append(v.servers, ServerVerification{Address: address, answerTime: v.client.GetTime()})
		}
		v.pollServers()
	})
}

func (v *verification) pollServers() {
	openCount := 1
	finishCall := func() {
		if openCount--; openCount == 0 {
			v.client.GetStatusBriefly(func(status meta.Status, _ error) { v.finishPoll(status) })
		}
	}
	for index := range v.servers {
		if server := &v.servers[index]; server.Err == nil {
			openCount++
			v.client.VerifyStores(server.Address, server.Ticket, func(report replica.VerifyReport, err error) {
				server.recordAnswer(report, err, v.client.GetTime())
				finishCall()
			})
		}
	}
	finishCall()
}

func (s *ServerVerification) recordAnswer(report replica.VerifyReport, err error, now time.Duration) {
	if err != nil {
		if now-s.answerTime > verifySilenceTimeout {
			s.Err = err
		}
		return
	}
	if report.Ticket != s.Ticket || report.ReadByteCount != s.ReadByteCount || report.PendingCount != s.PendingCount {
		s.progressTime = now
	}
	if s.VerifyReport, s.answerTime = report, now; !s.IsRead() && now-s.progressTime > verifyStallTimeout {
		s.Err = fmt.Errorf("it has read nothing for %v, with %d stores left; its log has the cause", verifyStallTimeout, s.PendingCount)
	}
}

// finishPoll receives the zero status if the metadata group has not answered. No damage counts as repaired then.
func (v *verification) finishPoll(status meta.Status) {
	isReading, unrepairedCount := false, 0
	for index := range v.servers {
		server := &v.servers[index]
		server.Unrepaired = slices.DeleteFunc(slices.Clone(server.Damage), func(damage replica.Damage) bool {
			return isRepaired(damage, status)
		})
		isReading = isReading || server.Err == nil && !server.IsRead()
		unrepairedCount += len(server.Unrepaired)
	}
	if isReading || unrepairedCount < v.unrepairedCount {
		v.repairTime, v.unrepairedCount = v.client.GetTime(), unrepairedCount
	}
	// A shard with fewer than three voters cannot spare a damaged one.
	isRepairBlocked := len(status.Nodes) > 0 && len(status.Nodes) < fullVoterCount
	if !isReading && (unrepairedCount == 0 || isRepairBlocked || v.client.GetTime()-v.repairTime >= v.RepairTimeout) {
		v.done(v.servers, nil)
		return
	}
	if v.OnProgress != nil {
		v.OnProgress(v.servers)
	}
	v.client.Loop().After(verifyPollInterval, v.pollServers)
}

// isRepaired reports whether the shard has removed the damaged replica, and has all its voters again.
func isRepaired(damage replica.Damage, status meta.Status) bool {
	return slices.ContainsFunc(append([]meta.ShardStatus{{Route: status.Meta}}, status.Shards...), func(shard meta.ShardStatus) bool {
		return shard.ID == damage.Shard && shard.HasRemoved(damage.Replica) &&
			len(shard.ListVoters()) >= min(fullVoterCount, len(status.Nodes))
	})
}
