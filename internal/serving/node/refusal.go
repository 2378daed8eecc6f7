package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

var (
	errInUse        = errors.New("it is in use by another process")
	errNoHardLinks  = errors.New("its file system has no hard links, which the split of a shard needs")
	errNewerFormat  = errors.New("unsupported format")
	errWrongAddress = errors.New("wrong address")

	errUnjoinedReplica = errors.New("release 71cff9e has created a replica in the directory")
)

// rebuildRemedy is the last resort, because the directory may hold the only copy of a commit.
const rebuildRemedy = "check with `jorvik status` that the other servers are healthy and that every shard has a leader, " +
	"and only then empty the directory to rebuild this server from them. If they are not, or there are none, keep the directory and restore a backup to a new cluster"

// explainRefusal adds the directory and the remedy to an error of Open, which names the file.
func explainRefusal(directory string, err error) error {
	return fmt.Errorf("data directory %s: %w", directory, addRemedy(err))
}

func addRemedy(err error) error { return fmt.Errorf("%w; %s", err, getRemedy(err)) }

func getRemedy(err error) string {
	isAny := func(targets ...error) bool {
		return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
	}
	switch {
	case isAny(durable.ErrDetached):
		return "put it back or finish the mount, and start the server again. If it is gone, " + rebuildRemedy
	case isAny(durable.ErrNoProcFS):
		return "mount procfs at /proc"
	case isAny(raftlog.ErrLostEnd):
		return "restore a backup to a new cluster, or continue without the last commits: stop the gateways, create the file " +
			hostDirectory + "/log/" + raftlog.AcceptLossFileName + " in the directory, start the server and run `jorvik audit`"
	case isAny(errNoHardLinks):
		return "move the directory to a file system with hard links, such as ext4 or XFS"
	case isAny(errInUse):
		return "stop that process, or correct --data-dir"
	case isAny(meta.ErrWrongCluster):
		return "correct --data-dir or the ID. If `declare-lost --accept-loss` has changed the ID since this directory last ran, " +
			"keep the directory, and start the server on an empty one"
	case isAny(errWrongAddress):
		return "correct --data-dir or --advertise"
	case isAny(errUnjoinedReplica):
		return "if the cluster has never held data, as after an interrupted `jorvik init`, empty the directory of every server and repeat that command. " +
			"Otherwise run that release on the directory until the server is ready, or " + rebuildRemedy
	case isAny(errNewerFormat, raftlog.ErrFormat):
		return "use a newer binary. If none has used the directory, the file is corrupt: " + rebuildRemedy
	case isAny(fs.ErrPermission, syscall.EROFS):
		return "make the directory and its files readable and writable for the server's user"
	case isAny(syscall.ENOSPC, syscall.EDQUOT):
		return "free space on that disk without deleting files of the directory"
	case isAny(syscall.EIO):
		return "check the disk and start the server again. If the error lasts, " + rebuildRemedy
	case isAny(syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM):
		return "raise the process's limit on open files or memory"
	case isAny(registry.ErrUnregisteredStore):
		return "repair that store, or move it out of the data directory and keep it. The server then starts with its other stores"
	}
	return "if --data-dir is wrong, a disk is not mounted or files were moved, correct that. Otherwise " + rebuildRemedy
}
