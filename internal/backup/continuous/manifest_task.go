package continuous

import (
	"context"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

const (
	// A manifest of more than maxSentObjectCount objects is written only by the coordinator, because each poll would carry it.
	maxSentObjectCount = 4096
	// objectCheckTimeout extends a task's timeout for each object.
	objectCheckTimeout = 5 * time.Millisecond
)

// runManifestTask runs the write of a manifest, or a check. It prefers the coordinator's own server. Another metadata voter takes over while that lacks the destination.
func (c *coordinator) runManifestTask(within scope, sent task, done func(*taskResult, error)) {
	objectCount := 0
	if sent.Manifest != nil {
		objectCount = len(sent.Manifest.Objects)
	}
	sent.Destination, sent.Timeout = c.record.destination, time.Duration(objectCount)*objectCheckTimeout
	c.getLayout(within, func(layout *meta.Status) {
		candidates := []keyspace.Address{c.service.Address}
		if objectCount <= maxSentObjectCount {
			candidates = listReplicas(layout, layout.Meta)
		}
		c.service.dispatchTask(within, candidates, sent, func(_ keyspace.Address, result *taskResult, err error) { done(result, err) })
	})
}

// startManifestTask writes the manifest only into a directory that has the header and every object, and where it acquires the claims.
func startManifestTask(s *Service, t *hostedTask, store objectstore.Store, done func(*taskResult, error)) {
	result := new(taskResult)
	s.runTimedRequest(t, t.Timeout, func(ctx context.Context) (err error) {
		if err := archive.CheckID(ctx, store, t.Destination.BackupID); err != nil {
			return err
		}
		if result.MissingNames, err = listMissingObjects(ctx, store, t.Manifest.Objects); err != nil || len(result.MissingNames) > 0 {
			return err
		}
		if err := archive.AcquireClaims(ctx, store, t.Claims); err != nil {
			return result.takeConflict(err)
		}
		return archive.WriteManifest(ctx, store, t.Manifest)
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
