package continuous

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

const (
	// Each poll carries a task's objects, so one with more than maxSentObjectCount runs only on the coordinator.
	maxSentObjectCount = 4096
	// objectCheckTimeout extends a task's timeout for each object.
	objectCheckTimeout = 5 * time.Millisecond
)

// runManifestTask runs the write of a manifest, or a check. It prefers the server that has written the last
// manifest, or else the metadata leader. Another voter takes over while that lacks the destination.
func (c *coordinator) runManifestTask(within scope, sent task, done func(*taskResult, error)) {
	c.dispatchToVoter(within, sent, func(_ keyspace.Address, result *taskResult, err error) { done(result, err) })
}

func (c *coordinator) dispatchToVoter(within scope, sent task, done func(keyspace.Address, *taskResult, error)) {
	objectCount := 0
	if sent.Manifest != nil {
		objectCount = len(sent.Manifest.Objects)
	}
	sent.Destination, sent.Timeout = c.record.destination, sent.Timeout+time.Duration(objectCount)*objectCheckTimeout
	c.getLayout(within, func(layout *meta.Status) {
		candidates, route := []keyspace.Address{c.service.Address}, layout.Meta
		if route.Leader = cmp.Or(c.manifestWriter, route.Leader); objectCount <= maxSentObjectCount {
			candidates = listReplicas(layout, route)
		}
		c.service.dispatchTask(within, candidates, sent, done)
	})
}

// publishManifest fails if the other metadata voters that reach the archive all lack the manifest. Its writer then
// has a copy of the destination mounted, in which it finds the header and every object that it has written itself.
func (c *coordinator) publishManifest(within scope, sent task, done func(*taskResult, error)) {
	c.dispatchToVoter(within, sent, func(writer keyspace.Address, result *taskResult, err error) {
		if err != nil || result.Conflict != "" || len(result.MissingNames) > 0 || result.IsProgressLost {
			done(result, err)
			return
		}
		timeout := max(c.service.dispatcher.timeouts[kindManifest].value, minTimeouts[kindManifest])
		lookup := task{Destination: c.record.destination, Check: &check{Written: sent.Manifest.Window}, Timeout: timeout}
		c.confirmWrite(within, writer, lookup, func(isDenied bool) {
			if isDenied {
				c.service.recordServerFailure(writer)
				done(nil, fmt.Errorf("%s: server %s has written a manifest that no other server finds; every server needs the same storage at the URL",
					c.record.URL, writer))
				return
			}
			c.manifestWriter = writer
			done(result, nil)
		})
	})
}

// confirmWrite runs sent, a check of what writer has written, on all other voters at once, so that one blocked mount adds
// nothing to the lag. The write is denied if none finds it, and at least one answers.
func (c *coordinator) confirmWrite(within scope, writer keyspace.Address, sent task, done func(isDenied bool)) {
	c.getLayout(within, func(layout *meta.Status) {
		others := slices.DeleteFunc(listReplicas(layout, layout.Meta), func(address keyspace.Address) bool { return address == writer })
		if len(others) == 0 {
			done(false)
			return
		}
		asking, openCount, isDenied := within.derive(), len(others), false
		for _, address := range others {
			c.service.runTask(asking, address, sent, func(result *taskResult, err error) {
				isFound := err == nil && result.IsFound
				if openCount, isDenied = openCount-1, isDenied || err == nil; isFound || openCount == 0 {
					asking.cancel()
					done(isDenied && !isFound)
				}
			})
		}
	})
}

// startManifestTask writes the manifest only into a directory that has the header and every object, and where it acquires the claims.
func startManifestTask(s *Service, t *hostedTask, store objectstore.Store, done func(*taskResult, error)) {
	result := new(taskResult)
	s.runTimedRequest(t, t.Timeout, func(ctx context.Context) error {
		manifest := *t.Manifest
		err := objectstore.RunReads(store, func() error { return archive.CheckID(ctx, store, t.Destination.BackupID) }, func() error {
			captures, err := readProgress(ctx, store, t, result)
			if err != nil || result.IsProgressLost {
				return err
			}
			manifest.Objects = append(listObjects(captures), manifest.Objects...)
			result.MissingNames, err = listMissingObjects(ctx, store, manifest.Objects)
			return err
		})
		if err != nil || result.IsProgressLost || len(result.MissingNames) > 0 {
			return err
		}
		if err := archive.AcquireClaims(ctx, store, t.Claims); err != nil {
			return result.takeConflict(err)
		}
		return archive.WriteManifest(ctx, store, &manifest)
	}, func(err error) { done(result, err) })
}

// listMissingObjects returns the sorted names of the objects that are absent, or have another size.
func listMissingObjects(ctx context.Context, store objectstore.Store, objects []archive.Object) (missingNames []string, _ error) {
	names := make([]string, len(objects))
	for index := range objects {
		names[index] = objects[index].Name
	}
	slices.Sort(names)
	sizes, err := store.GetSizes(ctx, names)
	if err != nil {
		return nil, err
	}
	for index := range objects {
		if object := &objects[index]; sizes[object.Name] != object.Size {
			missingNames = append(missingNames, object.Name)
		}
	}
	slices.Sort(missingNames)
	return missingNames, nil
}
