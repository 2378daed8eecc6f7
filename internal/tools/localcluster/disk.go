package localcluster

import (
	"fmt"
	"os"
)

// EraseDisk empties the data directory of the named server, which must not be running.
func (c *Cluster) EraseDisk(name string) error {
	directory, err := c.getIdleDataDirectory(name)
	if err != nil {
		return err
	}
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Mkdir(directory, 0o700)
}

// CopyDisk copies the data directory of the named server, which must not be
// running, to the new directory destination.
func (c *Cluster) CopyDisk(name, destination string) error {
	directory, err := c.getIdleDataDirectory(name)
	if err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(directory))
}

// RestoreDisk replaces the data directory of the named server, which must not be
// running, with a copy of source.
func (c *Cluster) RestoreDisk(name, source string) error {
	directory, err := c.getIdleDataDirectory(name)
	if err != nil {
		return err
	}
	if _, err := os.ReadDir(source); err != nil {
		return err
	}
	if err := c.EraseDisk(name); err != nil {
		return err
	}
	return os.CopyFS(directory, os.DirFS(source))
}

func (c *Cluster) getIdleDataDirectory(name string) (string, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, err := c.getProcess(name)
	if err != nil {
		return "", err
	}
	if p.Role != RoleServer || !c.children[name].hasExited() {
		return "", fmt.Errorf("%s is not a stopped server", name)
	}
	return p.DataDirectory, nil
}
