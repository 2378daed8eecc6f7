package recovery

import (
	"errors"
	"slices"
)

// GetRemedy returns what an operator can do about the error of a Result, or
// nothing if the group needs only time.
func GetRemedy(err error) string {
	silence, isSilence := errors.AsType[*SilenceError](err)
	switch {
	case isSilence && silence.Cause != nil:
		return "start them or, if one is gone for good, run `jorvik node declare-lost` with its address; name all that are gone in one command"
	case errors.Is(err, ErrNoConfirmingPeer):
		return "no file has been deleted: if the server that has those commits was started on a directory that has run in a copy of the cluster, stop it, keep that directory, and start it on its own one or on a new one; otherwise leave it running, because it may hold the only copy of confirmed orders, and give a new directory to the server that lacks them and was started on an old copy, or that has been declared lost"
	case errors.Is(err, ErrDiverged):
		return "no file has been deleted: stop the server whose directory has run in a copy of the cluster, or holds commits that `--accept-loss` gave up, keep that directory, and start the server on its own one or on a new one; if there is no such directory, give a new one to the server whose directory is an old copy"
	case errors.Is(err, ErrSourceGone):
		return "no file has been deleted: if that server had started on a copy of the cluster, restart the servers that have heard of the commits; otherwise bring back a disk that has the commits, because a restart gives them up"
	case errors.Is(err, ErrNeedsDirectory):
		return "bring back the metadata group first"
	case errors.Is(err, ErrNeedsOperator):
		return "if their disks cannot be brought back, run `jorvik node declare-lost` with their addresses, and with --accept-loss if they are a majority"
	case errors.Is(err, ErrIncompleteLogs):
		return "no file has been deleted: bring back an intact disk, or continue from the newest remaining log with `jorvik node declare-lost --accept-loss` and no address"
	case errors.Is(err, ErrMajorityMissing):
		return "bring back one of their disks, or give up the commits that only they may have with `jorvik node declare-lost --accept-loss`"
	case errors.Is(err, ErrHalfDeclared):
		return "bring back a declared server; or, if one of two voters is gone, start an empty server at its address " +
			"and name only the learners that are gone; or stop the declared servers for good and run " +
			"`jorvik node declare-lost --accept-loss`"
	case errors.Is(err, ErrDeclaredMember):
		return "bring back the declared servers, or stop them for good and run `jorvik node declare-lost --accept-loss`"
	case errors.Is(err, ErrCommitsMissing), errors.Is(err, ErrOldCopy):
		return "bring back a disk that has them, or give them up with `jorvik node declare-lost --accept-loss`"
	case errors.Is(err, ErrSurvivorMayBeRemoved):
		return "bring back the declared servers, or stop them for good and give up the commits that only they may have with `jorvik node declare-lost --accept-loss`"
	case errors.Is(err, ErrOnlySplitRows):
		return "no file has been deleted: repair the files of a damaged replica and restart its server, or give up the shard's commits since its split with `jorvik node declare-lost --accept-loss`"
	case errors.Is(err, ErrOnlyRetiredStores):
		return "no file has been deleted, but no server opens a retired store again: bring back the disk of a missing voter, or restore a backup into a new cluster"
	case errors.Is(err, ErrNoSurvivor):
		return "no file has been deleted: repair the files of a damaged replica and restart its server, bring back a disk that has the shard, or restore a backup into a new cluster"
	case errors.Is(err, ErrNoSpareServer):
		return "start another server with the cluster's ID, which may have an empty disk"
	default:
		return ""
	}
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
