package durable

import (
	"fmt"
	"os"
)

// getDescriptorPath returns a path that names directory for as long as it is open.
func getDescriptorPath(directory *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d", directory.Fd())
}
