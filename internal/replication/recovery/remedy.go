package recovery

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

// remedy is what an operator can do about the errors that wrap sentinel.
type remedy struct {
	sentinel error
	code     runbook.Code
	text     string
}

var silenceRemedy = remedy{ErrSilentServers, runbook.ServersSilent,
	"start them or, if one is gone for good, run `jorvik node declare-lost` with its address; name all that " +
		"are gone in one command"}

// remedies lists an error before those that it wraps.
var remedies = []remedy{
	{ErrNoConfirmingPeer, runbook.NoConfirmingPeer,
		"no file has been deleted: if the server that has those commits was started on a directory that has run in " +
			"a copy of the cluster, stop it, keep that directory, and start it on its own one or on a new one; " +
			"otherwise leave it running, because it may hold the only copy of confirmed orders, give a new " +
			"directory to any server that was started on an old copy, or that has been declared lost, and confirm the " +
			"commits with `jorvik node declare-lost` and the address of the voter that is lost or damaged"},
	{ErrDiverged, runbook.HistoryDiverged,
		"no file has been deleted: stop the server whose directory has run in a copy of the cluster, or holds " +
			"commits that `--accept-loss` gave up, keep that directory, and start the server on its own one or on a " +
			"new one; if there is no such directory, give a new one to the server whose directory is an old copy"},
	{ErrSourceGone, runbook.CommitSourceGone,
		"no file has been deleted: if that server had started on a copy of the cluster, restart the servers that " +
			"have heard of the commits; otherwise bring back a disk that has the commits, because a restart gives them " +
			"up"},
	{ErrNeedsDirectory, runbook.NoMetadataLeader,
		"bring back the metadata group first"},
	{ErrNeedsOperator, runbook.VotersLost,
		"if their disks cannot be brought back, run `jorvik node declare-lost` with their addresses, and with " +
			"--accept-loss if they are a majority"},
	{ErrIncompleteLogs, runbook.LogsIncomplete,
		"no file has been deleted: bring back an intact disk, or continue from the newest remaining log with " +
			"`jorvik node declare-lost --accept-loss` and no address"},
	{ErrMajorityMissing, runbook.MajorityMissing,
		"bring back one of their disks, or give up the commits that only they may have with `jorvik node " +
			"declare-lost --accept-loss`"},
	{ErrHalfDeclared, runbook.HalfDeclared,
		"bring back a declared server; or, if one of two voters is gone, start an empty server at its address and " +
			"name only the learners that are gone; or stop the declared servers for good and run `jorvik node " +
			"declare-lost --accept-loss`"},
	{ErrDeclaredMember, runbook.MemberDeclared,
		"bring back the declared servers, or stop them for good and run `jorvik node declare-lost --accept-loss`"},
	{ErrCommitsMissing, runbook.CommitsMissing,
		"bring back a disk that has them, or give them up with `jorvik node declare-lost --accept-loss`"},
	{ErrOldCopy, runbook.PossibleOldCopy,
		"bring back a disk that has them, or give them up with `jorvik node declare-lost --accept-loss`"},
	{ErrSurvivorMayBeRemoved, runbook.SurvivorMayBeRemoved,
		"bring back the declared servers, or stop them for good and give up the commits that only they may have " +
			"with `jorvik node declare-lost --accept-loss`"},
	{ErrOnlySplitRows, runbook.OnlySplitRows,
		"no file has been deleted: repair the files of a damaged replica and restart its server, or give up the " +
			"shard's commits since its split with `jorvik node declare-lost --accept-loss`"},
	{ErrOnlyRetiredStores, runbook.OnlyRetiredStores,
		"no file has been deleted, but no server opens a retired store again: bring back the disk of a missing " +
			"voter, or restore a backup into a new cluster"},
	{ErrNoSurvivor, runbook.NoIntactStore,
		"no file has been deleted: repair the files of a damaged replica and restart its server, bring back a disk " +
			"that has the shard, or restore a backup into a new cluster"},
	{ErrNoSpareServer, runbook.NoSpareServer,
		"start another server with the cluster's ID, which may have an empty disk"},
}

// findRemedy returns the zero value if the group needs only time.
func findRemedy(err error) remedy {
	if silence, isSilence := errors.AsType[*SilenceError](err); isSilence && silence.Cause != nil {
		return silenceRemedy
	}
	for _, each := range remedies {
		if errors.Is(err, each.sentinel) {
			return each
		}
	}
	return remedy{}
}

// GetRemedy returns what an operator can do about the error of a Result, or nothing if the group needs only time.
func GetRemedy(err error) string { return findRemedy(err).text }

// GetCode returns the code of an error that has a remedy.
func GetCode(err error) runbook.Code { return findRemedy(err).code }

// ExplainError wraps an error that has a remedy in a message with its code, prefix, err and the remedy.
func ExplainError(prefix string, err error) error {
	return GetCode(err).Errorf("%s%w; %s", prefix, err, GetRemedy(err))
}

// NeedsAcceptedLoss reports whether err refuses a plan that Authority.AcceptsLoss would allow.
func NeedsAcceptedLoss(err error) bool {
	refusals := []error{
		ErrCommitsMissing, ErrMajorityMissing, ErrOldCopy, ErrIncompleteLogs, ErrSurvivorMayBeRemoved,
		ErrHalfDeclared, ErrDeclaredMember,
	}
	isRefusal := func(refusal error) bool { return errors.Is(err, refusal) }
	return slices.ContainsFunc(refusals, isRefusal) && !errors.Is(err, ErrSourceGone)
}
