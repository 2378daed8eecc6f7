package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

type pinKey struct{}

// pin is the root directory that the requests of one context share.
type pin struct {
	mutex sync.Mutex
	// root is nil until a request has opened it.
	root *os.File
	// referenceCount counts the requests in progress, and the caller of Pin. A descriptor that was closed
	// beneath an abandoned request could name another directory by the time that request continues.
	referenceCount int
}

// Pin returns a context whose requests, which must be to one store, all reach the directory that the first one has
// found at the store's path. So a check of one object covers the later writes, whatever is mounted there meanwhile.
// The caller must call release once.
func Pin(ctx context.Context) (_ context.Context, release func()) {
	p := &pin{referenceCount: 1}
	ctx, cancel := context.WithCancel(context.WithValue(ctx, pinKey{}, p))
	return ctx, func() {
		cancel()
		p.release()
	}
}

func removePin(ctx context.Context) context.Context { return context.WithValue(ctx, pinKey{}, nil) }

func (p *pin) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.referenceCount--; p.referenceCount == 0 && p.root != nil {
		go func() { _ = p.root.Close() }() // It may block on a network file system, and nothing was written through it.
	}
}

// acquireRoot returns a path that leads to the directory which ctx has pinned, until release is called. That is path itself if
// ctx has no pin. A missing directory gives ErrNotFound, so a write with a pin never creates it.
func acquireRoot(ctx context.Context, path string) (root string, release func(), _ error) {
	p, isPinned := ctx.Value(pinKey{}).(*pin)
	if !isPinned {
		return path, func() {}, nil
	}
	if root := p.acquire(nil); root != nil {
		return durable.GetDescriptorPath(root), p.release, nil
	}
	opened, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil, ErrNotFound
	} else if err != nil {
		return "", nil, err
	}
	pinned := p.acquire(opened)
	if pinned != opened {
		_ = opened.Close() // Nothing was written through it.
	}
	if pinned == nil {
		return "", nil, context.Canceled
	}
	return durable.GetDescriptorPath(pinned), p.release, nil
}

// acquire adds a reference to the root, which is opened if there was none. It returns nil without a root, and after the last release.
func (p *pin) acquire(opened *os.File) *os.File {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.referenceCount == 0 {
		return nil
	}
	if p.root == nil {
		p.root = opened
	}
	if p.root != nil {
		p.referenceCount++
	}
	return p.root
}
